package dev.fdrepair.client.load;

import com.google.common.base.CharMatcher;
import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.regex.Pattern;

/**
 * The order in which the files below a directory apply: by name within each directory, and with
 * numbers by value, so that hour=9 precedes hour=10. {@link DigitReading} decides which digits are
 * numbers.
 */
public final class FileOrder {
  private static final Pattern EXTENSION = Pattern.compile("(?i)\\.(csv|tsv|parquet|pq)(\\.gz)?");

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

  /** Whether names that can be read in two ways get the less likely reading. */
  private final boolean isAlternative;

  private FileOrder(boolean isAlternative) {
    this.isAlternative = isAlternative;
  }

  /** Returns {@code files} in order. The elements of a path are separated by slashes. */
  public static <T> List<T> sortFiles(List<T> files, Function<T, String> pathFinder) {
    return new FileOrder(/* isAlternative= */ false).sortPaths(files, pathFinder);
  }

  /** Returns the order of {@link #sortFiles}, except where the names can mean another one. */
  static <T> List<T> sortFilesAlternatively(List<T> files, Function<T, String> pathFinder) {
    return new FileOrder(/* isAlternative= */ true).sortPaths(files, pathFinder);
  }

  private <T> List<T> sortPaths(List<T> files, Function<T, String> pathFinder) {
    List<T> sorted = new ArrayList<>();
    appendSorted(
        files.stream().map(file -> new Entry<>(file, pathFinder.apply(file))).toList(), 0, sorted);
    return sorted;
  }

  /** The paths of {@code entries} are equal before {@code startOffset}. */
  private <T> void appendSorted(List<Entry<T>> entries, int startOffset, List<T> output) {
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

  private <T> Map<Token, List<Entry<T>>> groupByToken(List<Entry<T>> entries, int offset) {
    boolean isNumeric =
        DigitReading.classifyDigits(Lists.transform(entries, Entry::path), offset)
            .isNumeric(isAlternative);
    Map<Token, List<Entry<T>>> groups = new TreeMap<>(Token.ORDER);
    for (Entry<T> entry : entries) {
      groups
          .computeIfAbsent(readToken(entry.path(), offset, isNumeric), _ -> new ArrayList<>())
          .add(entry);
    }
    return groups;
  }

  private Token readToken(String path, int offset, boolean isNumeric) {
    if (offset == path.length()) {
      return Token.END;
    }
    String digits = DigitReading.readDigits(path, offset);
    if (digits.isEmpty()) {
      int character = path.codePointAt(offset);
      // c.csv precedes its continuation c-1.csv, but a log rotation makes it the newest file.
      boolean endsName =
          character == '/'
              || (character == '.'
                  && !isAlternative
                  && EXTENSION.matcher(path).region(offset, path.length()).matches());
      return new Token(endsName ? 0 : character, "", Character.toString(character));
    }
    return isNumeric
        ? new Token('0', CharMatcher.is('0').trimLeadingFrom(digits), digits)
        : new Token('0', "", DigitReading.readCode(path, offset));
  }
}
