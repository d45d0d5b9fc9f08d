package dev.fdrepair.core;

import com.google.common.primitives.Doubles;
import java.time.OffsetDateTime;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.DateTimeParseException;
import java.time.format.ResolverStyle;
import java.time.temporal.ChronoField;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * Maps cells that hold a time onto signed longs, of which the greater is newer. Numbers and
 * timestamps (as seconds since the epoch) are compared with the precision of a double.
 */
public final class Timestamps {
  /** The result for a cell that holds no time. It is less than every other result. */
  public static final long NONE = Long.MIN_VALUE;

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

  private Timestamps() {}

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
