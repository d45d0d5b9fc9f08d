package dev.fdrepair.workload;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;

/** Maps numbers to pronounceable names. The syllables are prefix-free, so the map is injective. */
public final class SyllableNames {
  private static final String[] SYLLABLES = {
    "al", "an", "ar", "bel", "bro", "car", "da", "den", "el", "fer", "gan", "har", "in", "jo", "ka",
    "lan", "le", "ma", "mi", "na", "nor", "o", "pe", "ra", "ri", "sa", "son", "ta", "ton", "vi",
    "wes", "yor"
  };
  private static final int RADIX = 32;
  private static final byte[][] LOWER_CASE =
      Arrays.stream(SYLLABLES).map(text -> text.getBytes(UTF_8)).toArray(byte[][]::new);
  private static final byte[][] CAPITALIZED =
      Arrays.stream(SYLLABLES)
          .map(text -> (Character.toUpperCase(text.charAt(0)) + text.substring(1)).getBytes(UTF_8))
          .toArray(byte[][]::new);

  private SyllableNames() {}

  /** Appends the capitalized name of the non-negative {@code number} to the current cell. */
  public static RowBuffer appendName(RowBuffer row, long number) {
    return appendSyllables(row, number, CAPITALIZED);
  }

  /** Appends the lower-case name of the non-negative {@code number} to the current cell. */
  public static RowBuffer appendLowerCaseName(RowBuffer row, long number) {
    return appendSyllables(row, number, LOWER_CASE);
  }

  private static RowBuffer appendSyllables(RowBuffer row, long number, byte[][] firstSyllables) {
    row.append(firstSyllables[(int) (number % RADIX)]);
    for (long rest = number / RADIX + 1; rest > 0; rest /= RADIX) {
      row.append(LOWER_CASE[(int) (rest % RADIX)]);
    }
    return row;
  }
}
