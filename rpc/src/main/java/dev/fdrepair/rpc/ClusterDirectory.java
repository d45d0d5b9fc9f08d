package dev.fdrepair.rpc;

import com.google.common.base.Splitter;
import dev.fdrepair.core.ClusterVersion;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.env.Disk;
import dev.fdrepair.core.env.DiskReserve;
import dev.fdrepair.core.env.FileSystemDisk;
import dev.fdrepair.rpc.ClusterConfig.NodeConfig;
import dev.fdrepair.rpc.ClusterConfig.NodeState;
import java.io.IOException;
import java.io.StringReader;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFileAttributeView;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Properties;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The directory that holds a cluster's addresses and credentials. Every file is created with mode
 * 0600.
 *
 * <ul>
 *   <li>{@code cluster.properties}: the format version and the {@link ClusterConfig}
 *   <li>{@code ROLE.password}: one random password per {@link Role}
 *   <li>{@code pgpass}: the client roles' passwords for each node, in PostgreSQL's format
 *   <li>{@code pgpass.addresses}: the addresses of those lines, unlike any that an operator has
 *       added
 *   <li>{@code cluster.crt}, {@code cluster.key}: the nodes' TLS certificate and private key
 *   <li>{@code ROLE.alternate.password}, {@code alternate.crt}: optional, and also accepted
 * </ul>
 *
 * <p>A client needs only the configuration, the certificate and the password of its role.
 */
public record ClusterDirectory(Path path) {
  private static final String FORMAT_VERSION = "1";
  private static final String INITIAL_HOST_SUFFIX = ".initial_host";
  private static final String REPLACEMENT_COUNT_SUFFIX = ".replacement_count";
  private static final String STATE_SUFFIX = ".state";
  private static final String FOUNDING_NODE_COUNT = "founding_node_count";

  /** A cluster that 0.3.0 or an earlier build created lacks this property. */
  private static final String FOUNDING_VERSION = "founding_version";

  private static final int PASSWORD_BYTES = 24;
  private static final int CLUSTER_ID_BYTES = 8;
  private static final SecureRandom RANDOM = new SecureRandom();
  private static final Disk DISK = new FileSystemDisk();

  public ClusterDirectory {
    path = path.toAbsolutePath().normalize();
  }

  /** Creates a cluster with new credentials in {@code path}, which must not already hold one. */
  public static ClusterDirectory create(Path path, List<NodeConfig> nodes) {
    var directory = new ClusterDirectory(path);
    if (directory.exists()) {
      throw new FdRepairException(ErrorCode.INVALID_INPUT, path + " already holds a cluster");
    }
    var config = ClusterConfig.of(generateHex(CLUSTER_ID_BYTES), nodes);
    DISK.createDirectories(path);
    directory.writePasswords();
    directory.writePrivateFile(
        directory.getPgpassFile(), directory.readPgpass(config).formatInitialText());
    directory.recordPgpassAddresses(directory.readPgpass(config));
    TlsIdentity identity =
        TlsIdentity.generate(nodes.stream().map(node -> node.address().host()).distinct().toList());
    directory.writePrivateFile(directory.getCertificateFile(), identity.certificatePem());
    directory.writePrivateFile(directory.getPrivateKeyFile(), identity.privateKeyPem());
    directory.writeConfig(config);
    return directory;
  }

  /** Whether a cluster has been completely created here. */
  public boolean exists() {
    return DISK.exists(getConfigFile());
  }

  public ClusterConfig readConfig() {
    var properties = new Properties();
    try {
      properties.load(new StringReader(readFile(getConfigFile())));
      String version = getProperty(properties, "format_version");
      if (!version.equals(FORMAT_VERSION)) {
        throw new IllegalArgumentException(
            "expected format_version " + FORMAT_VERSION + ", but got " + version);
      }
      List<NodeConfig> nodes = new ArrayList<>();
      int nodeCount = Integer.parseInt(getProperty(properties, "node_count"));
      for (int nodeId = 0; nodeId < nodeCount; nodeId++) {
        nodes.add(parseNode(properties, "node." + nodeId));
      }
      return new ClusterConfig(
          getProperty(properties, "cluster_id"),
          Integer.parseInt(getProperty(properties, "shard_count")),
          nodes,
          Integer.parseInt(
              properties.getProperty(FOUNDING_NODE_COUNT, Integer.toString(nodeCount)).strip()),
          ClusterVersion.toRunnable(
              Integer.parseInt(properties.getProperty(FOUNDING_VERSION, "0").strip())));
    } catch (IOException | IllegalArgumentException failure) {
      throw new FdRepairException(
          ErrorCode.INVALID_INPUT, getConfigFile() + ": " + failure.getMessage(), failure);
    }
  }

  /**
   * Atomically replaces the configuration. The founding nodes' zones and initial hosts must not
   * change.
   */
  public void writeConfig(ClusterConfig config) {
    var properties = new Properties();
    properties.setProperty("format_version", FORMAT_VERSION);
    properties.setProperty("cluster_id", config.clusterId());
    properties.setProperty("shard_count", Integer.toString(config.shardCount()));
    properties.setProperty("node_count", Integer.toString(config.getNodeCount()));
    if (config.foundingVersion() != ClusterVersion.V8) {
      properties.setProperty(
          FOUNDING_VERSION, Integer.toString(config.foundingVersion().getNumber()));
    }
    if (config.foundingNodeCount() != config.getNodeCount()) {
      properties.setProperty(FOUNDING_NODE_COUNT, Integer.toString(config.foundingNodeCount()));
    }
    for (int nodeId = 0; nodeId < config.getNodeCount(); nodeId++) {
      NodeConfig node = config.getNode(nodeId);
      properties.setProperty("node." + nodeId, (node.address() + " " + node.zone()).strip());
      if (!node.initialHost().equals(node.address().host())) {
        properties.setProperty("node." + nodeId + INITIAL_HOST_SUFFIX, node.initialHost());
      }
      if (node.state() != NodeState.MEMBER) {
        properties.setProperty(
            "node." + nodeId + STATE_SUFFIX, node.state().name().toLowerCase(Locale.ROOT));
      }

      if (node.replacementCount() > 0) {
        properties.setProperty(
            "node." + nodeId + REPLACEMENT_COUNT_SUFFIX, Integer.toString(node.replacementCount()));
      }
    }
    var text = new StringWriter();
    try {
      properties.store(text, "fdrepair cluster");
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    ClusterConfig previous = exists() ? readConfig() : config;
    writePrivateFile(getConfigFile(), text.toString());
    if (Files.exists(getPgpassFile())) {
      writePrivateFile(getPgpassFile(), readPgpass(config).formatText(readPgpass(previous)));
      recordPgpassAddresses(readPgpass(config));
    }
  }

  /**
   * Rewrites {@code pgpass} if it lacks a node or a password, because it has the wildcards of
   * release 0.2.0, or because an operator has edited the addresses or the password files.
   */
  public void migratePgpass() {
    if (Files.isWritable(path) && Files.isReadable(getPgpassFile()) && exists()) {
      ClusterConfig config = readConfig();
      Pgpass pgpass = readPgpass(config);
      if (!pgpass.isCurrent()) {
        writePrivateFile(getPgpassFile(), pgpass.formatText(readPgpassAddresses()));
      }
      // Every command runs this, also one that frees space.
      if (!DiskReserve.isFull(DISK, path)) {
        recordPgpassAddresses(pgpass);
      }
    }
  }

  public boolean hasPassword(Role role) {
    return Files.isReadable(getPasswordFile(role));
  }

  public String readPassword(Role role) {
    String password = readFile(getPasswordFile(role)).strip();
    if (password.isEmpty()) {
      throw new FdRepairException(ErrorCode.INVALID_INPUT, getPasswordFile(role) + " is empty");
    }
    return password;
  }

  /** Returns the passwords that this directory has, except that of {@link Role#NODE}. */
  public Map<Role, String> readClientPasswords() {
    return Arrays.stream(Role.values())
        .filter(role -> role != Role.NODE && hasPassword(role))
        .collect(Collectors.toUnmodifiableMap(role -> role, this::readPassword));
  }

  public Path getCertificateFile() {
    return path.resolve("cluster.crt");
  }

  /** Returns the role's password, and then its alternate one if there is one. */
  public List<String> readAcceptedPasswords(Role role) {
    Path alternateFile = path.resolve(role.getUserName() + ".alternate.password");
    return Stream.of(
            readPassword(role), Files.exists(alternateFile) ? readFile(alternateFile).strip() : "")
        .filter(password -> !password.isEmpty())
        .toList();
  }

  /** Returns the optional file of a certificate that is trusted but not presented. */
  public Path getAlternateCertificateFile() {
    return path.resolve("alternate.crt");
  }

  public Path getPrivateKeyFile() {
    return path.resolve("cluster.key");
  }

  private Path getConfigFile() {
    return path.resolve("cluster.properties");
  }

  private Path getPasswordFile(Role role) {
    return path.resolve(role.getUserName() + ".password");
  }

  private Path getPgpassFile() {
    return path.resolve("pgpass");
  }

  private Path getPgpassAddressFile() {
    return path.resolve("pgpass.addresses");
  }

  private List<String> readPgpassAddresses() {
    Path file = getPgpassAddressFile();
    return Files.isReadable(file) ? readFile(file).lines().toList() : List.of();
  }

  private void recordPgpassAddresses(Pgpass pgpass) {
    if (!readPgpassAddresses().equals(pgpass.getAddresses())) {
      writePrivateFile(getPgpassAddressFile(), String.join("\n", pgpass.getAddresses()) + "\n");
    }
  }

  private void writePasswords() {
    for (Role role : Role.values()) {
      writePrivateFile(getPasswordFile(role), generateHex(PASSWORD_BYTES) + "\n");
    }
  }

  private Pgpass readPgpass(ClusterConfig config) {
    return new Pgpass(
        DISK.exists(getPgpassFile()) ? readFile(getPgpassFile()) : "",
        config,
        readClientPasswords());
  }

  private void writePrivateFile(Path file, String content) {
    try {
      Path temporaryFile =
          Files.createTempFile(
              path,
              null,
              null,
              PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
      Files.writeString(temporaryFile, content, StandardOpenOption.SYNC);
      if (DISK.exists(file)) {
        copyAccessRights(file, temporaryFile);
      }
      DISK.renameFile(temporaryFile, file);
      DISK.syncDirectory(path);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  /** A file that root rewrites must stay readable for the user that runs the node. */
  private static void copyAccessRights(Path source, Path target) throws IOException {
    PosixFileAttributes attributes = Files.readAttributes(source, PosixFileAttributes.class);
    PosixFileAttributeView view = Files.getFileAttributeView(target, PosixFileAttributeView.class);
    view.setPermissions(attributes.permissions());
    try {
      view.setGroup(attributes.group());
      view.setOwner(attributes.owner());
    } catch (FileSystemException _) {
      // Only root may give a file away. Any other user shares it by its group and mode.
    }
  }

  private String readFile(Path file) {
    try {
      return Files.readString(file);
    } catch (IOException failure) {
      // A supervisor restarts a node after IO_ERROR, but not after INVALID_INPUT.
      if (!(failure instanceof NoSuchFileException
          || failure instanceof AccessDeniedException
          || failure instanceof CharacterCodingException
          || Files.isRegularFile(path))) {
        throw new FdRepairException(
            ErrorCode.IO_ERROR, "cannot read " + file + ": " + failure.getMessage(), failure);
      }
      throw new FdRepairException(
          ErrorCode.INVALID_INPUT,
          "cannot read %s; expected a directory that `cluster start` or `cluster init` created"
              .formatted(file),
          failure);
    }
  }

  private static NodeConfig parseNode(Properties properties, String name) {
    List<String> fields = Splitter.on(' ').limit(2).splitToList(getProperty(properties, name));
    NodeAddress address = NodeAddress.parse(fields.getFirst());
    String initialHost = properties.getProperty(name + INITIAL_HOST_SUFFIX, address.host());
    int replacementCount =
        Integer.parseInt(properties.getProperty(name + REPLACEMENT_COUNT_SUFFIX, "0").strip());
    return new NodeConfig(
        address,
        fields.size() > 1 ? fields.get(1) : "",
        initialHost,
        replacementCount,
        NodeState.valueOf(
            properties
                .getProperty(name + STATE_SUFFIX, "member")
                .strip()
                .toUpperCase(Locale.ROOT)));
  }

  private static String getProperty(Properties properties, String name) {
    String value = properties.getProperty(name);
    if (value == null) {
      throw new IllegalArgumentException("the property " + name + " is missing");
    }
    return value;
  }

  private static String generateHex(int byteCount) {
    byte[] bytes = new byte[byteCount];
    RANDOM.nextBytes(bytes);
    return HexFormat.of().formatHex(bytes);
  }
}
