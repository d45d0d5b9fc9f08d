package dev.fdrepair.sql.type;

import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Ascii;
import com.google.common.collect.ImmutableMap;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetDateTime;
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

  private static final DateTimeFormatter TIME =
      new DateTimeFormatterBuilder()
          .appendPattern("HH:mm:ss")
          .appendFraction(ChronoField.MICRO_OF_SECOND, 0, 6, true)
          .toFormatter(Locale.ROOT);

  private static final DateTimeFormatter OFFSET =
      new DateTimeFormatterBuilder().appendOffset("+HH:mm:ss", "+00").toFormatter(Locale.ROOT);

  private static final ImmutableMap<String, Integer> OFFSET_HOURS_BY_ABBREVIATION =
      ImmutableMap.<String, Integer>builder()
          .put("HST", -10)
          .put("PST", -8)
          .put("PDT", -7)
          .put("MST", -7)
          .put("MDT", -6)
          .put("CST", -6)
          .put("CDT", -5)
          .put("EST", -5)
          .put("EDT", -4)
          .put("WET", 0)
          .put("BST", 1)
          .put("CET", 1)
          .put("MET", 1)
          .put("CEST", 2)
          .put("EET", 2)
          .put("EEST", 3)
          .buildOrThrow();

  private DateTimeText() {}

  /** Parses a date or a timestamp. Without an offset, it is a local time in {@code zone}. */
  public static Instant parseInstant(String text, ZoneId zone) {
    return parseLocal(text)
        .atZone(requireNonNullElse(parseFields(text).query(TemporalQueries.zone()), zone))
        .withLaterOffsetAtOverlap()
        .toInstant();
  }

  /** Parses a date or a timestamp, and ignores its offset. */
  public static LocalDateTime parseLocal(String text) {
    TemporalAccessor fields = parseFields(text);
    return LocalDate.from(fields)
        .atTime(requireNonNullElse(fields.query(TemporalQueries.localTime()), LocalTime.MIDNIGHT));
  }

  static LocalTime parseTime(String text) {
    return parseLocal(LocalDate.EPOCH + " " + text.strip()).toLocalTime();
  }

  public static String formatInstant(Instant instant, ZoneId zone) {
    OffsetDateTime time = instant.atZone(zone).toOffsetDateTime();
    return formatLocal(time.toLocalDateTime()) + OFFSET.format(time);
  }

  public static String formatLocal(LocalDateTime time) {
    return time.toLocalDate() + " " + formatTime(time.toLocalTime());
  }

  static String formatTime(LocalTime time) {
    return TIME.format(time);
  }

  private static TemporalAccessor parseFields(String text) {
    try {
      return INPUT.parse(text.strip());
    } catch (DateTimeException _) {
      throw new SqlException(
          SqlState.INVALID_DATETIME_FORMAT,
          "invalid input syntax for a date or time: \"%s\"; use the form 2026-01-31 10:00:00+00",
          text);
    }
  }

  /**
   * Parses the operand of AT TIME ZONE, in which an abbreviation has no daylight saving time, and
   * every positive offset is west of Greenwich.
   */
  public static ZoneId parseZoneOperand(String name) {
    Integer hours = OFFSET_HOURS_BY_ABBREVIATION.get(Ascii.toUpperCase(name));
    if (hours != null) {
      return ZoneOffset.ofHours(hours);
    }
    return parseZone(name.startsWith("+") || name.startsWith("-") ? "UTC" + name : name);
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
          "the time zone \"%s\" is unknown; use a name such as America/Chicago",
          name);
    }
  }
}
