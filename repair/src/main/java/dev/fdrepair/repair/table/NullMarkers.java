package dev.fdrepair.repair.table;

import com.google.common.base.CharMatcher;
import com.google.common.collect.ImmutableSet;
import dev.fdrepair.core.Value;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Recognizes the values that stand for a missing one. */
public final class NullMarkers {
  private static final ImmutableSet<Value> MARKERS =
      Stream.of(
              "", " ", "\\N", "NULL", "null", "Null", "N/A", "n/a", "#N/A", "NaN", "nan", "<NA>",
              "?", "UNKNOWN", "Unknown", "unknown")
          .map(Value::of)
          .collect(ImmutableSet.toImmutableSet());

  private static final Value SURNAME_MARKER = Value.of("Null");
  private static final CharMatcher DIGITS = CharMatcher.inRange('0', '9');
  private static final Pattern FIELD_SEPARATOR = Pattern.compile("\\d[-/ )]++\\d|\\.\\d++\\.");

  /**
   * A repeated digit in several fields, as in a phone number or a date, is missing from this count.
   */
  private static final int MIN_MISSING_FIELD_DIGIT_COUNT = 7;

  private static final int MIN_MISSING_INTEGER_DIGIT_COUNT = 9;

  private static final int MAX_MARKER_LENGTH = 7;

  private static final int MIN_DEFAULT_DIGIT_COUNT = 5;

  /** A shorter run of consecutive digits is a plausible id. */
  private static final int MIN_DIGIT_RUN_LENGTH = 7;

  private static final Pattern DIGITS_AND_PUNCTUATION = Pattern.compile("[\\d\\p{Punct} ]++");

  private NullMarkers() {}

  /** Whether {@code key} is a built-in marker, or consecutive digits such as 123-456-7890. */
  public static boolean resemblesDefaultKey(Value key) {
    String text = key.toString();
    String digits = DIGITS_AND_PUNCTUATION.matcher(text).matches() ? DIGITS.retainFrom(text) : "";
    return isBuiltInMarker(key)
        || (digits.length() >= MIN_DIGIT_RUN_LENGTH
            && ("01234567890".contains(digits) || "09876543210".contains(digits)));
  }

  /**
   * Whether {@code value} is a usual spelling of NULL and no {@linkplain WorkingTable#setRealKeys
   * real key}, or an {@code ignore} directive names it.
   */
  public static boolean isMarker(WorkingTable table, int column, @Nullable Value value) {
    return value != null
        && ((isBuiltInMarker(value) && !table.isRealKey(column, value))
            || table.isIgnored(column, value));
  }

  /**
   * Whether {@code value} is a usual spelling of NULL or a default number, either of which may
   * still be a real value.
   */
  public static boolean isBuiltInMarker(Value value) {
    return (value.getLength() <= MAX_MARKER_LENGTH && MARKERS.contains(value))
        || isDefaultNumber(value);
  }

  /**
   * Whether a marker that no directive names fills most of a group of {@code groupRowCount} rows.
   */
  public static boolean isDominantMarker(
      WorkingTable table, int column, @Nullable Value marker, long rowCount, long groupRowCount) {
    return marker != null && !table.isIgnored(column, marker) && 4 * rowCount > 3 * groupRowCount;
  }

  /**
   * Whether {@code value} counts as NULL where no evidence is weighed. Such a decision takes a
   * marker that is also a plausible value, such as Null, 999.99 or 00:00:00, as real.
   */
  public static boolean isMissingValue(@Nullable Value value) {
    if (value == null || !isDefaultNumber(value)) {
      return value == null || (isBuiltInMarker(value) && !value.equals(SURNAME_MARKER));
    }
    String text = value.toString();
    return DIGITS.matchesAllOf(text)
        ? text.startsWith("0") || text.length() >= MIN_MISSING_INTEGER_DIGIT_COUNT
        : DIGITS.countIn(text) >= MIN_MISSING_FIELD_DIGIT_COUNT
            && FIELD_SEPARATOR.matcher(text).find();
  }

  /** Whether {@code value} is neither NULL nor a marker. */
  public static boolean isRealValue(WorkingTable table, int column, @Nullable Value value) {
    return value != null && !isMarker(table, column, value);
  }

  /** Whether {@code value} is one repeated digit with punctuation, such as 000-000-0000. */
  public static boolean isDefaultNumber(Value value) {
    int digitCount = 0;
    int digit = 0;
    for (byte character : value.getBytes()) {
      if (character < 0
          || Character.isLetter(character)
          || (Character.isDigit(character) && digitCount > 0 && character != digit)) {
        return false;
      }
      if (Character.isDigit(character)) {
        digit = character;
        digitCount++;
      }
    }
    return digitCount >= MIN_DEFAULT_DIGIT_COUNT;
  }
}
