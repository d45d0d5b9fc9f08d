package dev.fdrepair.repair.table;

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

  /** The markers that are also a surname or an amount. */
  private static final Pattern PLAUSIBLE_MARKER =
      Pattern.compile("Null|[-+$]?(0|[1-9][0-9,]*)([.,][0-9]+)?%?");

  private static final int MAX_MARKER_LENGTH = 7;

  private static final int MIN_DEFAULT_DIGIT_COUNT = 5;

  private NullMarkers() {}

  /** Whether {@code value} is a usual spelling of NULL, or an {@code ignore} directive names it. */
  public static boolean isMarker(WorkingTable table, int column, @Nullable Value value) {
    return value != null && (isBuiltInMarker(value) || table.isIgnored(column, value));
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
   * marker that is also a plausible value, such as Null or 999.99, as real.
   */
  public static boolean isMissingValue(@Nullable Value value) {
    return value == null
        || (isBuiltInMarker(value) && !PLAUSIBLE_MARKER.matcher(value.toString()).matches());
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
