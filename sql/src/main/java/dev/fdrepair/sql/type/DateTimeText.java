package dev.fdrepair.sql.type;

import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Ascii;
import com.google.common.base.Strings;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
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
import java.time.temporal.ChronoField;
import java.time.temporal.ChronoUnit;
import java.util.Locale;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * PostgreSQL's ISO format of dates and times, which has microseconds, years of four or more digits,
 * the suffix BC, and two infinities. Any other text is refused.
 */
public final class DateTimeText {
  static final String INFINITY = "infinity";
  static final String NEGATIVE_INFINITY = "-infinity";

  private static final String ERA_SUFFIX = " BC";
  private static final int MICROSECOND_DIGITS = 6;
  private static final long MICROS_PER_DAY = TimeUnit.DAYS.toMicros(1);
  private static final int MAX_OFFSET_HOURS = 15;
  private static final LocalDate MIN_DATE = LocalDate.of(-4713, 11, 24);
  private static final int MAX_DATE_YEAR = 5_874_897;

  /** The engine's range ends 30 years before PostgreSQL's. */
  private static final int MAX_TIMESTAMP_YEAR = 294_246;

  private static final String TIME_SYNTAX =
      "(?<hour>\\d\\d):(?<minute>\\d\\d)(?::(?<second>\\d\\d)(?:\\.(?<fraction>\\d*))?)?";
  private static final String ZONE_SYNTAX =
      "(?: ?(?<offset>[-+]\\d\\d(?::\\d\\d(?::\\d\\d)?|\\d\\d)?)| ?(?<zone>(?!BC)[a-z]{1,4}|[a-z]+/[-+/\\w]+))?";
  private static final Pattern TIME_INPUT =
      Pattern.compile(
          "(?:\\d{4}-\\d\\d-\\d\\d[ T])?" + TIME_SYNTAX + ZONE_SYNTAX, Pattern.CASE_INSENSITIVE);

  /** pgjdbc writes the era before or after the offset. */
  private static final Pattern TIMESTAMP_INPUT =
      Pattern.compile(
          "(?<year>\\d{4,7})-(?<month>\\d\\d)-(?<day>\\d\\d)(?:[ T]%s)?(?<era> BC)?%s(?<lateEra> BC)?"
              .formatted(TIME_SYNTAX, ZONE_SYNTAX),
          Pattern.CASE_INSENSITIVE);

  private static final DateTimeFormatter TIME =
      new DateTimeFormatterBuilder()
          .appendPattern("HH:mm:ss")
          .appendFraction(ChronoField.MICRO_OF_SECOND, 0, MICROSECOND_DIGITS, true)
          .toFormatter(Locale.ROOT);

  private static final DateTimeFormatter OFFSET =
      new DateTimeFormatterBuilder().appendOffset("+HH:mm:ss", "+00").toFormatter(Locale.ROOT);

  private static final ImmutableMap<String, Integer> OFFSET_HOURS_BY_ABBREVIATION =
      ImmutableMap.<String, Integer>builder()
          .put("Z", 0)
          .put("UTC", 0)
          .put("GMT", 0)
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

  private static final ImmutableMap<String, String> ZONE_NAMES_BY_LOWER_CASE =
      Maps.uniqueIndex(ZoneId.getAvailableZoneIds(), Ascii::toLowerCase);

  private DateTimeText() {}

  /** {@code zone} is null if the text has none. */
  private record Fields(LocalDate date, long microOfDay, @Nullable ZoneId zone) {
    LocalDateTime toLocal() {
      if (date.getYear() > MAX_TIMESTAMP_YEAR) {
        throw createRangeError(formatDate(date));
      }
      return date.atStartOfDay().plus(microOfDay, ChronoUnit.MICROS);
    }
  }

  /** Whether {@code text} has the shape of a date or a timestamp. This is cheaper than an error. */
  public static boolean hasTimestampSyntax(String text) {
    return findInfinity(text) != null || TIMESTAMP_INPUT.matcher(text.trim()).matches();
  }

  /** Returns {@link #INFINITY}, {@link #NEGATIVE_INFINITY}, or null for any other text. */
  static @Nullable String findInfinity(String text) {
    String word = Ascii.toLowerCase(text.trim());
    return word.equals(INFINITY) || word.equals(NEGATIVE_INFINITY) ? word : null;
  }

  /** Parses a date or a timestamp. Without an offset, it is a local time in {@code zone}. */
  static Instant parseInstant(String text, ZoneId zone) {
    Fields fields = parseFields(text);
    return fields
        .toLocal()
        .atZone(requireNonNullElse(fields.zone(), zone))
        .withLaterOffsetAtOverlap()
        .toInstant();
  }

  /** Parses a date or a timestamp, and ignores its offset. */
  static LocalDateTime parseLocal(String text) {
    return parseFields(text).toLocal();
  }

  static LocalDate parseDate(String text) {
    return parseFields(text).date();
  }

  /** Returns the microseconds since midnight, up to those of 24:00. */
  static long parseTime(String text) {
    Matcher parts = matchInput(TIME_INPUT, text);
    var _ = readZone(parts);
    return readMicroOfDay(parts);
  }

  public static String formatInstant(Instant instant, ZoneId zone) {
    OffsetDateTime time = instant.atZone(zone).toOffsetDateTime();
    return formatDate(time.toLocalDate(), " " + TIME.format(time) + OFFSET.format(time));
  }

  public static String formatLocal(LocalDateTime time) {
    return formatDate(time.toLocalDate(), " " + TIME.format(time));
  }

  static String formatDate(LocalDate date) {
    return formatDate(date, "");
  }

  private static String formatDate(LocalDate date, String timeText) {
    String isoText = date.toString();
    return Strings.padStart(Integer.toString(date.get(ChronoField.YEAR_OF_ERA)), 4, '0')
        + isoText.substring(isoText.length() - "-MM-DD".length())
        + timeText
        + (date.getYear() > 0 ? "" : ERA_SUFFIX);
  }

  static String formatTime(long microOfDay) {
    return microOfDay == MICROS_PER_DAY
        ? "24:00:00"
        : TIME.format(LocalTime.ofNanoOfDay(TimeUnit.MICROSECONDS.toNanos(microOfDay)));
  }

  private static Fields parseFields(String text) {
    Matcher parts = matchInput(TIMESTAMP_INPUT, text);
    int yearOfEra = readNumber(parts, "year");
    boolean isBeforeEra = parts.group("era") != null || parts.group("lateEra") != null;
    LocalDate date;
    try {
      date =
          LocalDate.of(
              isBeforeEra ? 1 - yearOfEra : yearOfEra,
              readNumber(parts, "month"),
              readNumber(parts, "day"));
    } catch (DateTimeException _) {
      throw createRangeError(text);
    }
    if (yearOfEra == 0 || date.isBefore(MIN_DATE) || date.getYear() > MAX_DATE_YEAR) {
      throw createRangeError(text);
    }
    return new Fields(date, readMicroOfDay(parts), readZone(parts));
  }

  private static Matcher matchInput(Pattern syntax, String text) {
    Matcher parts = syntax.matcher(text.trim());
    if (!parts.matches()) {
      throw createSyntaxError(text);
    }
    return parts;
  }

  private static int readNumber(Matcher parts, String name) {
    return Integer.parseInt(requireNonNullElse(parts.group(name), "0"));
  }

  /** As in PostgreSQL, a leap second is the start of the next minute. */
  private static long readMicroOfDay(Matcher parts) {
    int minute = readNumber(parts, "minute");
    int second = readNumber(parts, "second");
    String fraction =
        Strings.padEnd(Strings.nullToEmpty(parts.group("fraction")), MICROSECOND_DIGITS, '0');
    long microOfDay =
        TimeUnit.SECONDS.toMicros(60 * (60L * readNumber(parts, "hour") + minute) + second)
            + Integer.parseInt(fraction, 0, MICROSECOND_DIGITS, 10);
    if (minute >= 60 || second > 60 || microOfDay > MICROS_PER_DAY) {
      throw createRangeError(parts.group());
    }
    return microOfDay;
  }

  /** A word that is no zone, such as PM, is an error also where the zone is ignored. */
  private static @Nullable ZoneId readZone(Matcher parts) {
    String offset = parts.group("offset");
    String name = parts.group("zone");
    if (offset != null) {
      try {
        ZoneOffset zone = ZoneOffset.of(offset);
        if (Math.abs(TimeUnit.SECONDS.toHours(zone.getTotalSeconds())) <= MAX_OFFSET_HOURS) {
          return zone;
        }
        throw createRangeError(parts.group());
      } catch (DateTimeException _) {
        throw createRangeError(parts.group());
      }
    }
    if (name == null) {
      return null;
    }
    if (!name.contains("/") && !OFFSET_HOURS_BY_ABBREVIATION.containsKey(Ascii.toUpperCase(name))) {
      throw createSyntaxError(parts.group());
    }
    return parseZoneOperand(name);
  }

  private static SqlException createSyntaxError(String text) {
    return new SqlException(
        SqlState.INVALID_DATETIME_FORMAT,
        "invalid input syntax for a date or time: \"%s\"; use the form 2026-01-31 22:00:00+00, or to_timestamp with a pattern",
        text);
  }

  private static SqlException createRangeError(String text) {
    return new SqlException(
        SqlState.DATETIME_FIELD_OVERFLOW, "date/time field value out of range: \"%s\"", text);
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
      ZoneId zone = ZoneId.of(ZONE_NAMES_BY_LOWER_CASE.getOrDefault(Ascii.toLowerCase(name), name));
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
