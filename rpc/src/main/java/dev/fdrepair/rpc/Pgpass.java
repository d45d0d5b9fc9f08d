package dev.fdrepair.rpc;

import dev.fdrepair.rpc.ClusterConfig.NodeConfig;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Adapts a cluster's lines in a PostgreSQL password file, and keeps those of other servers. */
final class Pgpass {
  private static final List<String> LOOPBACK_NAMES = List.of("127.0.0.1", "localhost");
  private static final List<Role> CLIENT_ROLES = List.of(Role.READER, Role.WRITER, Role.ADMIN);

  /** The three lines that release 0.2.0 generated. */
  private static final Pattern WILDCARD_BLOCK =
      Pattern.compile(
          CLIENT_ROLES.stream()
              .map(role -> Pattern.quote("*:*" + formatInfix(role)) + "[0-9a-f]{48}")
              .collect(Collectors.joining("\\R", "(?m)^", "$")));

  private final List<String> lines;

  /** The lines of each {@link #WILDCARD_BLOCK} that has one of this cluster's passwords. */
  private final List<String> wildcardLines;

  private final Map<Role, String> passwords;

  /** Every node's {@code HOST:PORT}, because libpq offers a password to any matching server. */
  private final List<String> addresses = new ArrayList<>();

  /** Whether a node has no line, which is the only sign that the file has a former address. */
  private final boolean hasNewAddress;

  /** By role, the escaped passwords with which the file names this cluster. */
  private final Map<Role, List<String>> storedPasswords = new EnumMap<>(Role.class);

  private record Entry(String address, String password) {}

  /** {@code passwords} may lack a role, which then keeps the password that {@code text} has. */
  Pgpass(String text, ClusterConfig config, Map<Role, String> passwords) {
    this.lines = text.lines().toList();
    this.passwords = passwords;
    this.wildcardLines =
        WILDCARD_BLOCK
            .matcher(text)
            .results()
            .map(match -> match.group().lines().toList())
            .filter(block -> hasCurrentPassword(block, "*:*"))
            .flatMap(List::stream)
            .toList();
    for (NodeConfig node : config.listNodes().stream().map(config::getNode).toList()) {
      String nodeHost = escapeField(node.address().host());
      for (String host : LOOPBACK_NAMES.contains(nodeHost) ? LOOPBACK_NAMES : List.of(nodeHost)) {
        addresses.add(host + ":" + node.address().getSqlPort());
      }
    }
    hasNewAddress =
        !lines.stream()
            .flatMap(line -> CLIENT_ROLES.stream().flatMap(role -> parseEntry(line, role)))
            .map(Entry::address)
            .collect(Collectors.toSet())
            .containsAll(addresses);
    for (Role role : CLIENT_ROLES) {
      storedPasswords.put(role, findStoredPasswords(role));
    }
  }

  /** Whether each role that the file has for this cluster has a valid line for every node. */
  boolean isCurrent() {
    return formatLines(listStoredRoles()).allMatch(Set.copyOf(lines)::contains);
  }

  List<String> getAddresses() {
    return addresses;
  }

  /**
   * Returns the adapted file. A role whose lines an operator has removed stays absent.
   *
   * @param recordedAddresses what {@link #getAddresses} was for the file. If they show no move, the
   *     file is from an earlier release or another directory, and its lines must show the former
   *     addresses.
   */
  String formatText(List<String> recordedAddresses) {
    return formatFile(
        listStoredRoles(),
        recordedAddresses.isEmpty() || recordedAddresses.equals(addresses)
            ? this::isClusterAddress
            : address ->
                addresses.contains(address)
                    || recordedAddresses.contains(address)
                    || (address.equals("*:*") && isClusterAddress(address)));
  }

  /** Like {@link #formatText(List)}, but the former addresses are those of {@code previous}. */
  String formatText(Pgpass previous) {
    return formatFile(
        listStoredRoles(),
        address -> addresses.contains(address) || previous.isClusterAddress(address));
  }

  /** Returns the file of a new cluster, with every client role. */
  String formatInitialText() {
    return formatFile(CLIENT_ROLES, this::isClusterAddress);
  }

  private String formatFile(List<Role> roles, Predicate<String> isReplacedAddress) {
    return Stream.concat(
            formatLines(roles),
            lines.stream().filter(line -> !isClusterLine(line, isReplacedAddress)))
        .map(line -> line + "\n")
        .collect(Collectors.joining());
  }

  private Stream<String> formatLines(List<Role> roles) {
    return addresses.stream()
        .flatMap(address ->
            roles.stream().map(role -> address + formatInfix(role) + formatPassword(role)));
  }

  private String formatPassword(Role role) {
    String password = passwords.get(role);
    return password == null ? getStoredPasswords(role).getFirst() : escapeField(password);
  }

  private List<Role> listStoredRoles() {
    return CLIENT_ROLES.stream().filter(role -> !getStoredPasswords(role).isEmpty()).toList();
  }

  private List<String> getStoredPasswords(Role role) {
    return storedPasswords.getOrDefault(role, List.of());
  }

  private boolean isClusterLine(String line, Predicate<String> isReplacedAddress) {
    return CLIENT_ROLES.stream()
        .anyMatch(role ->
            parseEntry(line, role)
                .anyMatch(entry ->
                    getStoredPasswords(role).contains(entry.password)
                        && isReplacedAddress.test(entry.address)));
  }

  /**
   * A former address has the lines of all stored roles. Another server may share some passwords.
   */
  private boolean isClusterAddress(String address) {
    return addresses.contains(address)
        || (hasNewAddress
            && listStoredRoles().stream()
                .allMatch(role ->
                    getStoredPasswords(role).stream()
                        .anyMatch(
                            password -> lines.contains(address + formatInfix(role) + password))));
  }

  /**
   * The cluster's lines have a node's address or the role's password. A file without such a line
   * may be one of release 0.2.0, or one in a directory without the password whose nodes have all
   * moved.
   */
  private List<String> findStoredPasswords(Role role) {
    List<Entry> entries = lines.stream().flatMap(line -> parseEntry(line, role)).toList();
    String password = passwords.get(role);
    boolean mayHaveMoved =
        password == null
            && addresses.stream().noneMatch(address -> hasCurrentPassword(lines, address));
    return Stream.<Predicate<Entry>>of(
            entry ->
                addresses.contains(entry.address)
                    || (password != null && entry.password.equals(escapeField(password))),
            entry -> wildcardLines.contains(entry.address + formatInfix(role) + entry.password),
            entry ->
                mayHaveMoved
                    && !entry.address.contains("*")
                    && hasCurrentPassword(lines, entry.address))
        .map(filter -> entries.stream().filter(filter).map(Entry::password).distinct().toList())
        .filter(matches -> !matches.isEmpty())
        .findFirst()
        .orElse(List.of());
  }

  /** Whether a line for {@code address} has the password of one of the cluster's roles. */
  private boolean hasCurrentPassword(List<String> candidateLines, String address) {
    return passwords.keySet().stream()
        .anyMatch(
            role -> candidateLines.contains(address + formatInfix(role) + formatPassword(role)));
  }

  /** Yields nothing unless {@code line} is for {@code role} and every database. */
  private static Stream<Entry> parseEntry(String line, Role role) {
    String infix = formatInfix(role);
    int index = line.indexOf(infix);
    return index < 0 || line.startsWith("#")
        ? Stream.empty()
        : Stream.of(new Entry(line.substring(0, index), line.substring(index + infix.length())));
  }

  private static String formatInfix(Role role) {
    return ":*:" + role.getUserName() + ":";
  }

  private static String escapeField(String text) {
    return text.replace("\\", "\\\\").replace(":", "\\:");
  }
}
