package dev.fdrepair.formats.io;

import com.google.common.base.CharMatcher;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.SetMultimap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.regex.Pattern;

/**
 * The order in which the files below a directory apply: by name within each directory, and with
 * numbers by value, so that hour=9 precedes hour=10. Hexadecimal counters and other codes,
 * timestamps of several precisions, and fractions of a second are compared as text.
 */
public final class FileOrder {
  private static final CharMatcher DIGIT = CharMatcher.inRange('0', '9');
  private static final CharMatcher ALPHANUMERIC =
      DIGIT.or(CharMatcher.inRange('a', 'z')).or(CharMatcher.inRange('A', 'Z'));
  private static final Pattern BEFORE_FRACTION =
      Pattern.compile(
          "((:|%3A)\\d\\d|[T_ ]\\d\\d[-.]\\d\\d[-.]\\d\\d|(T|\\d\\d[_ -])\\d{6}|\\d{10})\\.\\z");
  private static final Pattern BEFORE_TIME =
      Pattern.compile("(19|20)\\d\\d-?\\d\\d-?\\d\\d[T_ -]\\z");

  /** An hour, with or without minutes, seconds and their fraction. */
  private static final Pattern TIME =
      Pattern.compile("([01]\\d|2[0-3])([0-5]\\d([0-5]\\d(\\d{3}){0,3})?)?");

  /** An unpadded day and the time that follows it, which are two numbers and not one code. */
  private static final Pattern DAY_AND_TIME = Pattern.compile("\\d\\d?T\\d{1,6}Z?");

  /** Beside names of other lengths, a shorter one such as 2a is a number with a suffix. */
  private static final int MIN_CODE_LENGTH = 4;

  /**
   * A writer pads a fraction to a multiple of this many digits, or else omits its trailing zeros.
   */
  private static final int FRACTION_GROUP_LENGTH = 3;

  /** A date with any further digits, or a Unix time in seconds or a smaller unit. */
  private static final Pattern TIMESTAMP =
      Pattern.compile(
          "(19|20)\\d\\d(0[1-9]|1[0-2])(0[1-9]|[12]\\d|3[01])\\d*|1\\d{9}(\\d{3}){0,3}");

  /**
   * The next characters of a path.
   *
   * @param rank orders the first character, and is equal for all digits
   * @param significantDigits empty unless {@code text} is compared as a number
   */
  private record Token(int rank, String significantDigits, String text) {
    static final Token END = new Token(-1, "", "");
    static final Comparator<Token> ORDER =
        Comparator.comparingInt(Token::rank)
            .thenComparingInt(token -> token.significantDigits.length())
            .thenComparing(Token::significantDigits)
            .thenComparing(Token::text);
  }

  private record Entry<T>(T file, String path) {}

  private FileOrder() {}

  /** Returns {@code files} in order. The elements of a path are separated by slashes. */
  public static <T> List<T> sortFiles(List<T> files, Function<T, String> pathFinder) {
    List<T> sorted = new ArrayList<>();
    appendSorted(
        files.stream().map(file -> new Entry<>(file, pathFinder.apply(file))).toList(), 0, sorted);
    return sorted;
  }

  /** The paths of {@code entries} are equal before {@code startOffset}. */
  private static <T> void appendSorted(List<Entry<T>> entries, int startOffset, List<T> output) {
    int offset = startOffset;
    Map<Token, List<Entry<T>>> groups = groupByToken(entries, offset);
    while (entries.size() > 1 && groups.size() == 1 && !groups.containsKey(Token.END)) {
      offset += groups.keySet().iterator().next().text().length();
      groups = groupByToken(entries, offset);
    }
    for (Map.Entry<Token, List<Entry<T>>> group : groups.entrySet()) {
      if (group.getValue().size() == 1 || group.getKey().equals(Token.END)) {
        group.getValue().forEach(entry -> output.add(entry.file()));
      } else {
        appendSorted(group.getValue(), offset + group.getKey().text().length(), output);
      }
    }
  }

  private static <T> Map<Token, List<Entry<T>>> groupByToken(List<Entry<T>> entries, int offset) {
    boolean isNumeric = hasNumbers(Lists.transform(entries, Entry::path), offset);

    Map<Token, List<Entry<T>>> groups = new TreeMap<>(Token.ORDER);
    for (Entry<T> entry : entries) {
      groups
          .computeIfAbsent(readToken(entry.path(), offset, isNumeric), _ -> new ArrayList<>())
          .add(entry);
    }
    return groups;
  }

  /**
   * Whether the digits at {@code offset} are counters, for which the order of text can be wrong.
   */
  private static boolean hasNumbers(List<String> paths, int offset) {
    SetMultimap<Integer, Integer> digitCountsByCodeLength = HashMultimap.create();
    Set<Integer> timestampLengths = new HashSet<>();
    boolean canBeFractions =
        !paths.isEmpty() && BEFORE_FRACTION.matcher(paths.getFirst().substring(0, offset)).find();
    boolean areTimes =
        !paths.isEmpty() && BEFORE_TIME.matcher(paths.getFirst().substring(0, offset)).find();
    for (String path : paths) {
      String digits = readRun(path, offset, DIGIT);
      String code = readRun(path, offset, ALPHANUMERIC);
      if (!digits.isEmpty()) {
        digitCountsByCodeLength.put(
            DAY_AND_TIME.matcher(code).matches() ? digits.length() : code.length(),
            digits.length());
      }
      areTimes &= digits.isEmpty() || TIME.matcher(digits).matches();
      if (TIMESTAMP.matcher(digits).matches()) {
        timestampLengths.add(digits.length());
      }
      canBeFractions &=
          digits.length() == 1
              || !digits.endsWith("0")
              || digits.length() % FRACTION_GROUP_LENGTH == 0;
    }
    // Among codes of one length, a letter is a further digit.
    boolean hasCodes =
        digitCountsByCodeLength.keySet().stream()
            .anyMatch(length ->
                length >= MIN_CODE_LENGTH && digitCountsByCodeLength.get(length).size() > 1);
    return digitCountsByCodeLength.keySet().size() > 1
        && !hasCodes
        && timestampLengths.size() <= 1
        && !areTimes
        && !canBeFractions;
  }

  private static Token readToken(String path, int offset, boolean isNumeric) {
    if (offset == path.length()) {
      return Token.END;
    }
    String digits = readRun(path, offset, DIGIT);
    if (digits.isEmpty()) {
      int character = path.codePointAt(offset);
      return new Token(character == '/' ? 0 : character, "", Character.toString(character));
    }
    return isNumeric
        ? new Token('0', CharMatcher.is('0').trimLeadingFrom(digits), digits)
        : new Token('0', "", readRun(path, offset, ALPHANUMERIC));
  }

  private static String readRun(String path, int offset, CharMatcher characters) {
    int endOffset = characters.negate().indexIn(path, offset);
    return path.substring(offset, endOffset < 0 ? path.length() : endOffset);
  }
}
