package dev.fdrepair.formats.parquet;

import com.google.common.base.Strings;
import dev.fdrepair.core.SequenceValue;
import dev.fdrepair.core.Value;
import java.math.BigDecimal;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A date or timestamp as databases and data frames write it: ISO 8601, also with a space before the
 * time. The default offset is UTC.
 */
record TimestampText(String text, Instant instant) {
  private static final Pattern FIELDS =
      Pattern.compile("(?<date>.{10})(?:.(?<time>[\\d:.]+))?(?<zone>.*)");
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

  private static String getField(String text, String name) {
    Matcher fields = FIELDS.matcher(text);
    return fields.matches() ? Strings.nullToEmpty(fields.group(name)) : "";
  }
}
