package dev.fdrepair.storage.merge;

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
 * The order of the conditional loads in storage files of format versions 1 and 2. A committed load
 * is evaluated on each read until it is compacted, so it must keep the order under which it
 * committed. Numbers and timestamps are rounded to doubles, and any other text is the oldest.
 */
final class RoundedTimestamps {
  private static final long NONE = Long.MIN_VALUE;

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

  private RoundedTimestamps() {}

  static boolean isNewer(@Nullable Value loaded, @Nullable Value stored) {
    return parseTimestamp(loaded) > parseTimestamp(stored);
  }

  private static long parseTimestamp(@Nullable Value timestamp) {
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
