package dev.fdrepair.sql.session;

import com.google.common.base.Ascii;
import dev.fdrepair.sql.type.SqlException;
import dev.fdrepair.sql.type.SqlState;
import dev.fdrepair.sql.type.SqlType;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The parameters of SET and SHOW. A value that the server would not honour is refused. */
public enum Setting {
  APPLICATION_NAME("application_name", "", ".*"),
  CLIENT_ENCODING("client_encoding", "UTF8", "'?(utf-?8|unicode)'?|sql_ascii"),
  SERVER_ENCODING("server_encoding", "UTF8"),
  /** The PostgreSQL version whose protocol and catalog queries the clients should use. */
  SERVER_VERSION("server_version", "15.0"),
  SERVER_VERSION_NUM("server_version_num", "150000"),
  INTEGER_DATETIMES("integer_datetimes", "on"),
  STANDARD_CONFORMING_STRINGS("standard_conforming_strings", "on"),
  MAX_IDENTIFIER_LENGTH("max_identifier_length", "63"),
  SEARCH_PATH("search_path", "public", "(\"?\\$user\"?, ?)?public"),
  TRANSACTION_ISOLATION("transaction_isolation", "read committed"),
  DEFAULT_TRANSACTION_ISOLATION("default_transaction_isolation", "read committed"),
  DEFAULT_TRANSACTION_READ_ONLY("default_transaction_read_only", "off", "on|off|true|false"),
  IN_HOT_STANDBY("in_hot_standby", "off"),
  IS_SUPERUSER("is_superuser", "off"),
  LC_COLLATE("lc_collate", "C"),
  STATEMENT_TIMEOUT("statement_timeout", "0", Setting.DURATION),
  IDLE_IN_TRANSACTION_SESSION_TIMEOUT("idle_in_transaction_session_timeout", "0", Setting.DURATION),
  IDLE_SESSION_TIMEOUT("idle_session_timeout", "0", Setting.DURATION),
  // No statement waits for a row lock, compiles code, or checks a policy.
  LOCK_TIMEOUT("lock_timeout", "0", Setting.DURATION),
  JIT("jit", "off", "on|off|true|false"),
  ROW_SECURITY("row_security", "on", "on|off|true|false"),
  DEFAULT_TABLE_ACCESS_METHOD("default_table_access_method", "heap"),
  MAX_INDEX_KEYS("max_index_keys", "32"),
  /** Whether the statements of one batch outside BEGIN are one transaction, as in PostgreSQL. */
  ATOMIC_BATCHES("fdrepair.atomic_batches", "on", "on|off|true|false"),
  /**
   * Whether a transaction's first read of a table fixes the version for its later statements. Turn
   * it on to keep a pass or a load from appearing between two statements. It is off because such a
   * transaction then sees no later write; see journal/bugs/sql-wrong-answers.md.
   */
  PIN_VERSION("fdrepair.pin_version", "off", "on|off|true|false"),
  CLIENT_MIN_MESSAGES("client_min_messages", "notice", "\\w+"),
  DATE_STYLE("DateStyle", "ISO, MDY", "iso(, ?(mdy|dmy|ymd))?"),
  INTERVAL_STYLE("IntervalStyle", "postgres"),
  TIME_ZONE("TimeZone", "UTC", ".+"),
  EXTRA_FLOAT_DIGITS("extra_float_digits", "1", "[1-3]");

  /** A number and a unit, which is milliseconds by default. */
  static final String DURATION = "(\\d{1,10}) ?(ms|s|min|h|d)?";

  private static final int MAX_APPLICATION_NAME_LENGTH = 63;

  private final String sqlName;
  private final String defaultValue;
  private final Pattern acceptedValues;

  Setting(String sqlName, String onlyValue) {
    this(sqlName, onlyValue, Pattern.quote(onlyValue));
  }

  Setting(String sqlName, String defaultValue, String acceptedValues) {
    this.sqlName = sqlName;
    this.defaultValue = defaultValue;
    this.acceptedValues = Pattern.compile(acceptedValues, Pattern.CASE_INSENSITIVE);
  }

  static Optional<Setting> findByName(String name) {
    return Stream.of(values())
        .filter(setting -> setting.sqlName.equalsIgnoreCase(name))
        .findFirst();
  }

  public static Setting forName(String name) {
    return findByName(name)
        .orElseThrow(() ->
            new SqlException(
                SqlState.UNDEFINED_OBJECT, "unrecognized configuration parameter \"%s\"", name));
  }

  public String getSqlName() {
    return sqlName;
  }

  String getDefaultValue() {
    return defaultValue;
  }

  /** Drivers compare the reported values with PostgreSQL's spelling. */
  String normalizeValue(String value) {
    return switch (this) {
      case CLIENT_ENCODING -> value.equalsIgnoreCase("sql_ascii") ? "SQL_ASCII" : defaultValue;
      case DATE_STYLE -> defaultValue;
      // PostgreSQL truncates it too, and libpq drops a connection that reports a very long one.
      case APPLICATION_NAME -> Ascii.truncate(value, MAX_APPLICATION_NAME_LENGTH, "");
      default ->
          defaultValue.equals("on") || defaultValue.equals("off")
              ? (SqlType.parseBoolean(value) ? "on" : "off")
              : value;
    };
  }

  void checkValue(String value) {
    if (!acceptedValues.matcher(value).matches()) {
      throw SqlException.ofUnsupported(
          "%s = '%s'".formatted(sqlName, value), "the default is '" + defaultValue + "'");
    }
  }
}
