package dev.fdrepair.sql.session;

import com.google.common.base.Ascii;
import com.google.common.base.Strings;
import com.google.common.collect.Comparators;
import com.google.common.collect.ImmutableMap;
import dev.fdrepair.sql.type.DateTimeText;
import dev.fdrepair.sql.type.SqlType;
import java.time.Duration;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The values of a session's parameters. Immutable, so that a rollback can restore them. */
public record Settings(Map<Setting, String> assignedValues, ZoneId timeZone) {
  public static final Settings DEFAULTS = new Settings(Map.of(), ZoneOffset.UTC);

  private static final Pattern DURATION =
      Pattern.compile(Setting.DURATION, Pattern.CASE_INSENSITIVE);

  public String getValue(Setting setting) {
    return assignedValues.getOrDefault(setting, setting.getDefaultValue());
  }

  public boolean isEnabled(Setting setting) {
    return SqlType.parseBoolean(getValue(setting));
  }

  /** Returns the value of a timeout, which is zero if there is none. */
  public Duration getDuration(Setting setting) {
    Matcher parts = DURATION.matcher(getValue(setting));
    if (!assignedValues.containsKey(setting) || !parts.matches()) {
      return Duration.ZERO;
    }
    ChronoUnit unit =
        switch (Ascii.toLowerCase(Strings.nullToEmpty(parts.group(2)))) {
          case "s" -> ChronoUnit.SECONDS;
          case "min" -> ChronoUnit.MINUTES;
          case "h" -> ChronoUnit.HOURS;
          case "d" -> ChronoUnit.DAYS;
          default -> ChronoUnit.MILLIS;
        };
    return Comparators.min(
        Duration.of(Long.parseLong(parts.group(1)), unit), Duration.ofMillis(Integer.MAX_VALUE));
  }

  public Settings withValue(Setting setting, String value) {
    setting.checkValue(value);
    return new Settings(
        ImmutableMap.<Setting, String>builder()
            .putAll(assignedValues)
            .put(setting, setting.normalizeValue(value))
            .buildKeepingLast(),
        setting == Setting.TIME_ZONE ? DateTimeText.parseZone(value) : timeZone);
  }

  Map<String, String> toMap() {
    return Stream.of(Setting.values())
        .collect(ImmutableMap.toImmutableMap(Setting::getSqlName, this::getValue));
  }
}
