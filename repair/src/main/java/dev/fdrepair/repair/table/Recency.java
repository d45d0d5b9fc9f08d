package dev.fdrepair.repair.table;

import com.google.common.primitives.Doubles;
import dev.fdrepair.core.Value;
import java.time.OffsetDateTime;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.DateTimeParseException;
import java.time.format.ResolverStyle;
import java.time.temporal.ChronoField;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * Maps what the {@code prefer} directives compare onto signed longs, of which the greater wins.
 * Numbers and timestamps (as seconds since the epoch) are compared with the precision of a double.
 * Every client edit is greater than every number or timestamp.
 */
public final class Recency {
  /** The recency of a cell that no directive prefers. */
  public static final long NONE = Long.MIN_VALUE;

  private static final long EDIT_BASE = Double.doubleToLongBits(Double.POSITIVE_INFINITY);
  private static final DateTimeFormatter TIMESTAMP_FORMAT =
      new DateTimeFormatterBuilder()
          .parseCaseInsensitive()
          .append(DateTimeFormatter.ISO_LOCAL_DATE)
          .optionalStart()
          .appendPattern("['T'][' ']")
          .append(DateTimeFormatter.ISO_LOCAL_TIME)
          .optionalStart()
          .parseLenient()
          .appendOffset("+HH", "Z")
          .optionalEnd()
          .optionalEnd()
          .parseDefaulting(ChronoField.HOUR_OF_DAY, 0)
          .parseDefaulting(ChronoField.MINUTE_OF_HOUR, 0)
          .parseDefaulting(ChronoField.OFFSET_SECONDS, 0)
          .toFormatter(Locale.ROOT)
          .withResolverStyle(ResolverStyle.STRICT);

  private Recency() {}

  /** Returns the recency of a client edit at the positive time {@code editTimeMillis}. */
  public static long fromEditTime(long editTimeMillis) {
    return EDIT_BASE + editTimeMillis;
  }

  /**
   * Parses a number, or an ISO 8601 date or timestamp whose default offset is UTC. Returns {@link
   * #NONE} for NULL and for any other text.
   */
  public static long parseTimestamp(@Nullable Value timestamp) {
    if (timestamp == null) {
      return NONE;
    }
    String text = timestamp.toString();
    Double number = Doubles.tryParse(text);
    if (number != null) {
      return Double.isFinite(number) ? toSortableBits(number) : NONE;
    }
    try {
      var time = OffsetDateTime.parse(text, TIMESTAMP_FORMAT);
      return toSortableBits((double) time.toEpochSecond() + time.getNano() * 1e-9);
    } catch (DateTimeParseException _) {
      return NONE;
    }
  }

  private static long toSortableBits(double number) {
    long magnitude = Double.doubleToLongBits(Math.abs(number));
    return number < 0 ? -magnitude : magnitude;
  }
}
