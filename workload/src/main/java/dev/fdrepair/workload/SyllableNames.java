package dev.fdrepair.workload;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Longs;
import java.util.Arrays;

/** Maps numbers to pronounceable names. The syllables are prefix-free, so the map is injective. */
public final class SyllableNames {
  private static final String[] SYLLABLES = {
    "al", "an", "ar", "bel", "bro", "car", "da", "den", "el", "fer", "gan", "har", "in", "jo", "ka",
    "lan", "le", "ma", "mi", "na", "nor", "o", "pe", "ra", "ri", "sa", "son", "ta", "ton", "vi",
    "wes", "yor"
  };
  private static final int RADIX = 32;
  private static final int CASE_BIT = 'a' - 'A';

  /** Each syllable's bytes, from the lowest byte of a word. */
  private static final long[] WORDS =
      Arrays.stream(SYLLABLES)
          .map(text -> Arrays.copyOf(text.getBytes(UTF_8), Long.BYTES))
          .mapToLong(bytes -> Long.reverseBytes(Longs.fromByteArray(bytes)))
          .toArray();

  private SyllableNames() {}

  /** Appends the capitalized name of the non-negative {@code number} to the current cell. */
  public static RowBuffer appendName(RowBuffer row, long number) {
    return appendSyllables(row, number, CASE_BIT);
  }

  /** Appends the lower-case name of the non-negative {@code number} to the current cell. */
  public static RowBuffer appendLowerCaseName(RowBuffer row, long number) {
    return appendSyllables(row, number, 0);
  }

  private static RowBuffer appendSyllables(RowBuffer row, long number, int firstLetterMask) {
    appendSyllable(row, WORDS[(int) (number % RADIX)] ^ firstLetterMask);
    for (long rest = number / RADIX + 1; rest > 0; rest /= RADIX) {
      appendSyllable(row, WORDS[(int) (rest % RADIX)]);
    }
    return row;
  }

  private static void appendSyllable(RowBuffer row, long word) {
    row.appendWord(word, Long.BYTES - Long.numberOfLeadingZeros(word) / Byte.SIZE);
  }
}
