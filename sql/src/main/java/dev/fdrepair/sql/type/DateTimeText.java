package dev.fdrepair.sql.type;

import static java.util.Objects.requireNonNullElse;

import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.ResolverStyle;
import java.time.temporal.ChronoField;
import java.time.temporal.TemporalAccessor;
import java.time.temporal.TemporalQueries;
import java.util.Locale;

/** PostgreSQL's ISO format of dates and times, which has microseconds. */
public final class DateTimeText {
  /** The origin of the binary formats. */
  public static final Instant EPOCH = Instant.parse("2000-01-01T00:00:00Z");

  private static final DateTimeFormatter INPUT =
      new DateTimeFormatterBuilder()
          .parseCaseInsensitive()
          .append(DateTimeFormatter.ISO_LOCAL_DATE)
          .optionalStart()
          .appendPattern("[' ']['T']")
          .append(DateTimeFormatter.ISO_LOCAL_TIME)
          .optionalEnd()
          .appendPattern("[' ']")
          .parseLenient()
          .optionalStart()
          .appendOffset("+HH:mm:ss", "Z")
          .optionalEnd()
          .optionalStart()
          .appendOffset("+HHmm", "Z")
          .optionalEnd()
          .optionalStart()
          .appendZoneRegionId()
          .toFormatter(Locale.ROOT)
          .withResolverStyle(ResolverStyle.STRICT);

  private static final DateTimeFormatter TIMESTAMP_WITH_ZONE =
      new DateTimeFormatterBuilder()
          .appendPattern("uuuu-MM-dd HH:mm:ss")
          .appendFraction(ChronoField.MICRO_OF_SECOND, 0, 6, true)
          .appendOffset("+HH:mm:ss", "+00")
          .toFormatter(Locale.ROOT);

  private DateTimeText() {}

  /** Parses a date or a timestamp. Without an offset, it is a local time in {@code zone}. */
  public static Instant parseInstant(String text, ZoneId zone) {
    try {
      TemporalAccessor fields = INPUT.parse(text.strip());
      return LocalDate.from(fields)
          .atTime(requireNonNullElse(fields.query(TemporalQueries.localTime()), LocalTime.MIDNIGHT))
          .atZone(requireNonNullElse(fields.query(TemporalQueries.zone()), zone))
          .withLaterOffsetAtOverlap()
          .toInstant();
    } catch (DateTimeException _) {
      throw new SqlException(
          SqlState.INVALID_DATETIME_FORMAT,
          "invalid input syntax for a date or timestamp: \"%s\"; use the form 2026-01-31 10:00:00+00",
          text);
    }
  }

  /** The texts of one zone without daylight saving time have the order of their instants. */
  public static String formatInstant(Instant instant, ZoneId zone) {
    return TIMESTAMP_WITH_ZONE.format(instant.atZone(zone));
  }

  /** Parses a value of the setting TimeZone. As in POSIX, GMT+5 is west of Greenwich. */
  public static ZoneId parseZone(String name) {
    try {
      ZoneId zone =
          ZoneId.of(
              ZoneId.getAvailableZoneIds().stream()
                  .filter(name::equalsIgnoreCase)
                  .findFirst()
                  .orElse(name));
      boolean isPosixOffset =
          name.startsWith("GMT") || name.startsWith("UTC") || name.contains(":");
      return isPosixOffset && zone.normalized() instanceof ZoneOffset offset
          ? ZoneOffset.ofTotalSeconds(-offset.getTotalSeconds())
          : zone;
    } catch (DateTimeException _) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE,
          "invalid value for parameter \"TimeZone\": \"%s\"",
          name);
    }
  }
}
