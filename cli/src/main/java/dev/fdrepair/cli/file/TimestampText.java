package dev.fdrepair.cli.file;

import com.google.common.base.Strings;
import dev.fdrepair.core.SequenceValue;
import dev.fdrepair.core.Value;
import java.math.BigDecimal;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * A date or timestamp as databases and data frames write it: ISO 8601, also with a space before the
 * time. The default offset is UTC.
 */
record TimestampText(String text, Instant instant) {
  private static final Pattern FIELDS =
      Pattern.compile("(?<date>.{10})(?:(?<separator>.)(?<time>[\\d:.]+))?(?<zone>.*)");
  private static final Pattern OFFSET_HOURS = Pattern.compile("(.{16,})([+-]\\d\\d)(.*)");
  private static final DateTimeFormatter FULL_TIME =
      DateTimeFormatter.ofPattern("HH:mm:ss.SSSSSSSSS", Locale.ROOT);
  private static final int MAX_TIME_LENGTH = "00:00:00.000000000".length();
  private static final int NANOSECOND_DIGITS = 9;

  static Optional<TimestampText> tryParse(String text) {
    return SequenceValue.tryParse(Value.of(text))
        .filter(value ->
            value.kind() == SequenceValue.Kind.TIMESTAMP
                && getField(text.trim(), "time").length() <= MAX_TIME_LENGTH)
        .map(value ->
            new TimestampText(
                text.trim(),
                Instant.ofEpochSecond(
                    value.number().longValue(),
                    value
                        .number()
                        .remainder(BigDecimal.ONE)
                        .movePointRight(NANOSECOND_DIGITS)
                        .longValueExact())));
  }

  static TimestampText parseText(String text) {
    return tryParse(text)
        .orElseThrow(() -> new DateTimeException("expected an ISO 8601 timestamp"));
  }

  /** Returns the date and time as they are written, without the offset. */
  LocalDateTime getLocalDateTime() {
    String time = getField(text, "time");
    return LocalDate.parse(getField(text, "date"))
        .atTime(time.isEmpty() ? LocalTime.MIDNIGHT : LocalTime.parse(time));
  }

  /**
   * Returns texts of {@code other} with this text's separator and zone, in the usual precisions.
   */
  List<String> formatAlike(Instant other) {
    LocalDateTime local = getLocalDateTime().plus(Duration.between(instant, other));
    String fullTime = FULL_TIME.format(local);
    return Stream.of(
            fullTime.substring(0, getField(text, "time").length()),
            fullTime.replaceFirst("\\.0+$|000$", ""),
            fullTime.replaceFirst("\\.0+$|(000)+$", ""),
            DateTimeFormatter.ISO_LOCAL_TIME.format(local))
        .map(time ->
            local.toLocalDate() + getField(text, "separator") + time + getField(text, "zone"))
        .distinct()
        .filter(
            result -> tryParse(result).filter(parsed -> parsed.instant.equals(other)).isPresent())
        .toList();
  }

  /**
   * Returns this timestamp, and its local time with the offsets that daylight saving time can give
   * its zone.
   */
  List<TimestampText> listSeasonalVariants() {
    Matcher fields = OFFSET_HOURS.matcher(text);
    if (!fields.matches()) {
      return List.of(this);
    }
    int hours = Integer.parseInt(fields.group(2));
    return Stream.concat(
            Stream.of(this),
            Stream.of(hours - 1, hours + 1)
                .flatMap(otherHours ->
                    tryParse(
                        String.format(
                            Locale.ROOT, "%s%+03d%s", fields.group(1), otherHours, fields.group(3)))
                        .stream()))
        .toList();
  }

  private static String getField(String text, String name) {
    Matcher fields = FIELDS.matcher(text);
    return fields.matches() ? Strings.nullToEmpty(fields.group(name)) : "";
  }
}
