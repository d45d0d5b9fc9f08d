package dev.fdrepair.sql.session;

import com.google.common.collect.ImmutableMap;
import dev.fdrepair.sql.type.DateTimeText;
import dev.fdrepair.sql.type.SqlType;
import java.time.ZoneId;
import java.util.Map;

/** The values of a session's parameters. Immutable, so that a rollback can restore them. */
public record Settings(Map<Setting, String> assignedValues) {
  public static final Settings DEFAULTS = new Settings(Map.of());

  public String getValue(Setting setting) {
    return assignedValues.getOrDefault(setting, setting.getDefaultValue());
  }

  public boolean isEnabled(Setting setting) {
    return SqlType.parseBoolean(getValue(setting));
  }

  public ZoneId getTimeZone() {
    return DateTimeText.parseZone(getValue(Setting.TIME_ZONE));
  }

  public Settings withValue(Setting setting, String value) {
    setting.checkValue(value);
    return new Settings(
        ImmutableMap.<Setting, String>builder()
            .putAll(assignedValues)
            .put(setting, value)
            .buildKeepingLast());
  }
}
