package dev.fdrepair.repair.table;

import com.google.common.collect.ImmutableSet;
import dev.fdrepair.core.Value;
import dev.fdrepair.repair.similarity.ValueFeature;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Collection;
import java.util.Set;
import java.util.function.ToIntFunction;

/**
 * The type of the values that a sample shows in one column. It decides which values cannot be data
 * there: None among streets, but not among three plans; NA among names, but not among country
 * codes. Immutable.
 */
public final class ValueDomain {
  /** The domain of a column that was not sampled. It has every value. */
  public static final ValueDomain UNKNOWN = new ValueDomain();

  /** A property of the column holds for at least this share of its distinct values. */
  private static final double MIN_CONFORMING_SHARE = 0.9;

  private static final int MAX_CATEGORY_COUNT = 16;
  private static final int MIN_CATEGORY_CELL_COUNT = 8;

  /** A category is at most so many times rarer than the column's average one. */
  private static final int MAX_CATEGORY_RARITY = 4;

  private static final long NO_FORMAT = -1;

  private enum Type {
    UNKNOWN,
    /** Mostly letters: names, cities, streets. */
    TEXT,
    /** Mostly digits: amounts, dates, phone numbers. */
    NUMERIC,
    OTHER
  }

  private final Type type;
  private final Set<Value> categories;

  /** The {@linkplain #hashFormat format} that nearly all values have, or {@link #NO_FORMAT}. */
  private final long codeFormat;

  private ValueDomain() {
    type = Type.UNKNOWN;
    categories = Set.of();
    codeFormat = NO_FORMAT;
  }

  /** Derives the domain from the distinct non-NULL {@code values} of a sample. */
  public ValueDomain(Collection<Value> values, ToIntFunction<Value> cellCounts) {
    categories = findCategories(values, cellCounts);
    var formats = new LongArrayList(values.size());
    long letterCount = 0;
    long digitCount = 0;
    int valuesWithDigitCount = 0;
    for (Value value : values) {
      if (!NullMarkers.resemblesMarker(value)) {
        int valueDigitCount = countDigits(value);
        letterCount += countLetters(value);
        digitCount += valueDigitCount;
        valuesWithDigitCount += Math.min(1, valueDigitCount);
        formats.add(hashFormat(value));
      }
    }
    codeFormat = findCodeFormat(formats.toLongArray());
    type =
        digitCount > 2 * letterCount
                && valuesWithDigitCount >= MIN_CONFORMING_SHARE * formats.size()
            ? Type.NUMERIC
            : letterCount > digitCount ? Type.TEXT : Type.OTHER;
  }

  /** Whether the values are mostly letters, and no codes of one format. */
  public boolean isFreeText() {
    return type == Type.TEXT && codeFormat == NO_FORMAT;
  }

  /** Whether {@code value} is a word for a missing value that this column does not use as data. */
  public boolean isUnusedNullWord(Value value) {
    return type != Type.UNKNOWN
        && NullMarkers.isAmbiguousNullWord(value)
        && !categories.contains(value)
        && hashFormat(value) != codeFormat;
  }

  /** Whether {@code value} has no digit in a numeric column, in any language or notation. */
  public boolean lacksNumber(Value value) {
    return type == Type.NUMERIC && countDigits(value) == 0 && !categories.contains(value);
  }

  /** Whether {@code value} has no letter in a column of text. */
  public boolean lacksText(Value value) {
    return type == Type.TEXT && countLetters(value) == 0;
  }

  private static Set<Value> findCategories(
      Collection<Value> values, ToIntFunction<Value> cellCounts) {
    if (values.size() > MAX_CATEGORY_COUNT) {
      return Set.of();
    }
    double meanCount = values.stream().mapToInt(cellCounts).average().orElse(0);
    double minCount = Math.max(MIN_CATEGORY_CELL_COUNT, meanCount / MAX_CATEGORY_RARITY);
    return values.stream()
        .filter(value -> cellCounts.applyAsInt(value) >= minCount)
        .collect(ImmutableSet.toImmutableSet());
  }

  /** Finds the most frequent format by the majority vote of Boyer and Moore. */
  private static long findCodeFormat(long[] formats) {
    long candidate = NO_FORMAT;
    int lead = 0;
    for (long format : formats) {
      candidate = lead == 0 ? format : candidate;
      lead += format == candidate ? 1 : -1;
    }
    int conformingCount = 0;
    for (long format : formats) {
      conformingCount += format == candidate ? 1 : 0;
    }
    return conformingCount >= MIN_CONFORMING_SHARE * formats.length ? candidate : NO_FORMAT;
  }

  /** Returns the length of {@code value} above the hash of its shape. */
  private static long hashFormat(Value value) {
    return ((long) value.getLength() << Integer.SIZE)
        | Integer.toUnsignedLong(ValueFeature.hashShape(value.getBytes()));
  }

  /** Each byte of a non-ASCII character counts as a letter. */
  private static int countLetters(Value value) {
    int count = 0;
    for (byte character : value.getBytes()) {
      count += character < 0 || NullMarkers.isAsciiLetter(character) ? 1 : 0;
    }
    return count;
  }

  private static int countDigits(Value value) {
    int count = 0;
    for (byte character : value.getBytes()) {
      count += character >= '0' && character <= '9' ? 1 : 0;
    }
    return count;
  }
}
