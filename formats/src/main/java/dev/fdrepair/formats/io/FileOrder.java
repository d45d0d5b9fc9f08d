package dev.fdrepair.formats.io;

import com.google.common.base.CharMatcher;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.regex.Pattern;

/**
 * The order in which the files below a directory apply: by name within each directory, and with
 * numbers by value, so that hour=9 precedes hour=10. Codes of one length, such as hexadecimal
 * counters, and fractions of a second are compared as text.
 */
public final class FileOrder {
  private static final CharMatcher DIGIT = CharMatcher.inRange('0', '9');
  private static final CharMatcher ALPHANUMERIC =
      DIGIT.or(CharMatcher.inRange('a', 'z')).or(CharMatcher.inRange('A', 'Z'));
  private static final Pattern BEFORE_FRACTION = Pattern.compile("(:|%3A)\\d\\d\\.\\z");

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
    long codeLengthCount =
        entries.stream()
            .filter(entry -> !readRun(entry.path(), offset, DIGIT).isEmpty())
            .map(entry -> readRun(entry.path(), offset, ALPHANUMERIC).length())
            .distinct()
            .count();
    boolean isNumeric =
        codeLengthCount > 1
            && !BEFORE_FRACTION.matcher(entries.getFirst().path().substring(0, offset)).find();
    Map<Token, List<Entry<T>>> groups = new TreeMap<>(Token.ORDER);
    for (Entry<T> entry : entries) {
      groups
          .computeIfAbsent(readToken(entry.path(), offset, isNumeric), _ -> new ArrayList<>())
          .add(entry);
    }
    return groups;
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
