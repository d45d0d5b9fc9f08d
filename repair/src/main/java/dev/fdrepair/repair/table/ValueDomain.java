package dev.fdrepair.repair.table;

import com.google.common.collect.ImmutableSet;
import dev.fdrepair.core.Value;
import dev.fdrepair.repair.similarity.ValueFeature;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Collection;
import java.util.Set;
import java.util.function.ToIntFunction;
import java.util.regex.Pattern;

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
  private static final int MAX_FEW_VALUE_COUNT = 128;
  private static final int MIN_FEW_VALUE_REPETITIONS = 4;

  /** A category is at most so many times rarer than the column's average one. */
  private static final int MAX_CATEGORY_RARITY = 4;

  /** A column uses a form, such as numbers among names, if more of its further values have it. */
  private static final double MAX_STRAY_SHARE = 0.02;

  /** Numbers of at most this length are often labels: floors, units, sizes. */
  private static final int MAX_LABEL_LENGTH = 4;

  /** Amounts of this length seldom have one format. */
  private static final int MIN_LONG_CODE_LENGTH = 8;

  private static final int DATE_LENGTH = 10;

  private static final long NO_FORMAT = -1;

  private static final Pattern SYMBOLS = Pattern.compile("[^\\p{L}\\p{N}]++");

  /** A spreadsheet's error in any language, such as #NV. */
  private static final Pattern ERROR_TAG = Pattern.compile("#\\p{Lu}[\\p{Lu}/.]++ *+");

  private static final Pattern NEGATION = Pattern.compile("(?i)not? \\D++|none \\p{L}++");
  private static final Pattern ZERO = Pattern.compile("(?:0++|-1)(?:\\.0++)?");

  /** The earliest or zero date of .NET, SQL Server and spreadsheets. */
  private static final Pattern ZERO_DATE =
      Pattern.compile("(?:0001-01-01|1753-01-01|1899-12-3[01]|1900-01-0[01])(?:[ T]00:00.*)?");

  /** A date in a format that no code or phone number has, with any time. */
  private static final Pattern DATE =
      Pattern.compile(
          "(?:[12]\\d{3}-[01]\\d-[0-3]\\d|[0-3]?\\d([/.])[0-3]?\\d\\1[12]\\d{3})(?:[ T]\\d\\d?:.*)?");

  private static final Pattern NUMBER_IN_ANY_SCRIPT = Pattern.compile("\\p{Nd}\\P{L}*+");

  private static final Pattern LABEL = Pattern.compile("[A-Z]{1," + MAX_LABEL_LENGTH + "}");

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

  // Whether nearly all values have the property.
  private final boolean hasAlphanumerics;
  private final boolean hasNoTags;
  private final boolean hasDigits;
  private final boolean hasWords;
  private final boolean hasLabelLength;

  /** Whether at most one value is a date, and nearly all are none. */
  private final boolean hasNoDates;

  /** Whether nearly all values have a digit, and only stray ones lack it. */
  private final boolean requiresDigit;

  /** Whether the values have one format, and are too long or too padded to be amounts. */
  private final boolean isCode;

  /** Whether most values have as many cells as a category needs. */
  private final boolean hasFrequentValues;

  /** Whether the values are too few, and too often repeated, to identify anybody. */
  private final boolean hasFewValues;

  private ValueDomain() {
    hasFewValues = false;
    hasFrequentValues = false;
    hasAlphanumerics = false;
    hasNoTags = false;
    hasDigits = false;
    hasWords = false;
    hasLabelLength = false;
    hasNoDates = false;
    requiresDigit = false;
    isCode = false;
    type = Type.UNKNOWN;
    categories = Set.of();
    codeFormat = NO_FORMAT;
  }

  /** Derives the domain from the distinct non-NULL {@code values} of a sample. */
  public ValueDomain(Collection<Value> values, ToIntFunction<Value> cellCounts) {
    categories = findCategories(values, cellCounts);
    hasFrequentValues =
        2
                * values.stream()
                    .filter(value -> cellCounts.applyAsInt(value) >= MIN_CATEGORY_CELL_COUNT)
                    .count()
            > values.size();
    var formats = new LongArrayList(values.size());
    long letterCount = 0;
    long digitCount = 0;
    int valuesWithDigitCount = 0;
    int numberCount = 0;
    int alphanumericCount = 0;
    int untaggedCount = 0;
    int shortCount = 0;
    int dateCount = 0;
    int cellCount = 0;
    boolean hasLeadingZero = false;
    for (Value value : values) {
      if (NullMarkers.resemblesMarker(value)) {
        continue;
      }
      int valueLetterCount = countLetters(value);
      int valueDigitCount = countDigits(value);
      letterCount += valueLetterCount;
      digitCount += valueDigitCount;
      valuesWithDigitCount += Math.min(1, valueDigitCount);
      numberCount +=
          (valueLetterCount == 0 && valueDigitCount > 0) || isNonAsciiNumber(value) ? 1 : 0;
      alphanumericCount += hasOnlySymbols(value) ? 0 : 1;
      untaggedCount += beginsWith(value, '#') ? 0 : 1;
      shortCount += value.getLength() <= MAX_LABEL_LENGTH ? 1 : 0;
      hasLeadingZero |=
          valueDigitCount == value.getLength() && valueDigitCount > 1 && beginsWith(value, '0');
      cellCount += cellCounts.applyAsInt(value);
      dateCount += isDate(value) ? 1 : 0;
      formats.add(hashFormat(value));
    }
    int count = formats.size();
    hasFewValues = count <= MAX_FEW_VALUE_COUNT && cellCount >= MIN_FEW_VALUE_REPETITIONS * count;
    codeFormat = findCodeFormat(formats.toLongArray());
    isCode =
        codeFormat != NO_FORMAT
            && (hasLeadingZero || codeFormat >> Integer.SIZE >= MIN_LONG_CODE_LENGTH);
    hasDigits = isNearlyAll(valuesWithDigitCount, count);
    hasAlphanumerics = isNearlyAll(alphanumericCount, count);
    hasNoTags = isNearlyAll(untaggedCount, count);
    hasLabelLength = isNearlyAll(shortCount, count);
    hasWords = isStray(numberCount, count);
    hasNoDates = isStray(dateCount, count) && isNearlyAll(count - dateCount, count);
    requiresDigit = hasDigits && isStray(count - valuesWithDigitCount, count);
    type =
        digitCount > 2 * letterCount && hasDigits
            ? Type.NUMERIC
            : letterCount > digitCount ? Type.TEXT : Type.OTHER;
  }

  /** Whether the values are mostly letters, and no codes of one format. */
  public boolean isFreeText() {
    return type == Type.TEXT && codeFormat == NO_FORMAT;
  }

  /**
   * Whether {@code value} is a notation for a missing one that this column does not use as data.
   */
  public boolean isMarker(Value value) {
    return isMarkerText(value) || (type == Type.NUMERIC && isZero(value));
  }

  private boolean isMarkerText(Value value) {
    return type != Type.UNKNOWN
        && (NullMarkers.isAmbiguousNullWord(value)
            || (hasAlphanumerics && hasOnlySymbols(value))
            || (hasNoTags && beginsWith(value, '#') && matches(ERROR_TAG, value))
            || (hasDigits
                && (beginsWith(value, 'N') || beginsWith(value, 'n'))
                && matches(NEGATION, value)))
        && !categories.contains(value)
        && hashFormat(value) != codeFormat;
  }

  /** Whether {@code value} is zero among codes, or the date that a program writes for zero. */
  private boolean isZero(Value value) {
    return value.getLength() > 0
        && value.getBytes()[0] <= '1'
        && (value.getLength() < MIN_LONG_CODE_LENGTH
            ? isCode && matches(ZERO, value) && hashFormat(value) != codeFormat
            : value.getLength() >= DATE_LENGTH
                && value.getBytes()[4] == '-'
                && matches(ZERO_DATE, value))
        && !categories.contains(value);
  }

  /** Whether {@code value} cannot be data here: a word among numbers, or a number among words. */
  boolean excludesValue(Value value) {
    return type == Type.NUMERIC
        ? lacksNumber(value) && !isLabel(value)
        : hasWords && lacksText(value) && !categories.contains(value);
  }

  /**
   * Whether an {@linkplain #excludesValue excluded} value is a word among short numbers, or a short
   * number among words.
   */
  boolean mayBeLabel(Value value) {
    return excludesValue(value)
        && (type == Type.NUMERIC
            ? hasLabelLength
            : value.getLength() > 1
                && value.getLength() <= MAX_LABEL_LENGTH
                && countDigits(value) == value.getLength()
                && !beginsWith(value, '0'));
  }

  /** Whether {@code value} is a date among other values, such as phone numbers. */
  boolean isStrayDate(Value value) {
    return hasNoDates && isDate(value) && !categories.contains(value);
  }

  /** Whether {@code value} lacks the digit that nearly all values have, as streets do. */
  public boolean lacksUsualDigit(Value value) {
    return requiresDigit && countDigits(value) == 0 && !categories.contains(value);
  }

  /** Whether {@code value} is a frequent one of the column's few values. */
  public boolean isCategory(Value value) {
    return categories.contains(value);
  }

  /** Whether the column has few values, as units and options do, and no identifiers. */
  public boolean hasFewValues() {
    return hasFewValues;
  }

  /** Whether most values have many rows, as categories do, however many values there are. */
  public boolean hasFrequentValues() {
    return hasFrequentValues;
  }

  /** Whether {@code value} has the length and shape that nearly all values have. */
  public boolean isFixedWidthCode(Value value) {
    return hashFormat(value) == codeFormat;
  }

  /** Whether {@code value} has a few capitals among short numbers, like the unit PH or size XL. */
  public boolean isLabel(Value value) {
    return hasLabelLength && matches(LABEL, value);
  }

  /** Whether {@code value} has no digit in a numeric column, in any language or notation. */
  public boolean lacksNumber(Value value) {
    return type == Type.NUMERIC
        && countDigits(value) == 0
        && !categories.contains(value)
        && !isNonAsciiNumber(value);
  }

  /** Whether {@code value} has no letter in a column of text. */
  public boolean lacksText(Value value) {
    return type == Type.TEXT && countLetters(value) == 0;
  }

  private static boolean isStray(int count, int totalCount) {
    return count - 1 <= MAX_STRAY_SHARE * totalCount;
  }

  private static boolean isNonAsciiNumber(Value value) {
    return value.getLength() > 0 && value.getBytes()[0] < 0 && matches(NUMBER_IN_ANY_SCRIPT, value);
  }

  private static boolean isDate(Value value) {
    byte[] bytes = value.getBytes();
    return bytes.length >= MIN_LONG_CODE_LENGTH
        && (bytes[4] == '-'
            || bytes[1] == '/'
            || bytes[2] == '/'
            || bytes[1] == '.'
            || bytes[2] == '.')
        && matches(DATE, value);
  }

  private static boolean isNearlyAll(int count, int totalCount) {
    return totalCount > 0 && count >= MIN_CONFORMING_SHARE * totalCount;
  }

  private static boolean hasOnlySymbols(Value value) {
    for (byte character : value.getBytes()) {
      if (NullMarkers.isAsciiLetter(character) || (character >= '0' && character <= '9')) {
        return false;
      }
    }
    return matches(SYMBOLS, value);
  }

  private static boolean beginsWith(Value value, char character) {
    return value.getLength() > 0 && value.getBytes()[0] == character;
  }

  private static boolean matches(Pattern pattern, Value value) {
    return pattern.matcher(value.toString()).matches();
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
