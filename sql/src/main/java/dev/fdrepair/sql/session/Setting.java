package dev.fdrepair.sql.session;

import dev.fdrepair.sql.type.SqlException;
import dev.fdrepair.sql.type.SqlState;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The parameters of SET and SHOW. A value that the server would not honour is refused. */
public enum Setting {
  APPLICATION_NAME("application_name", "", ".*"),
  CLIENT_ENCODING("client_encoding", "UTF8", "utf-?8|unicode|sql_ascii"),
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
  STATEMENT_TIMEOUT("statement_timeout", "0"),
  /** Whether the statements of one batch outside BEGIN are one transaction, as in PostgreSQL. */
  ATOMIC_BATCHES("fdrepair.atomic_batches", "on", "on|off|true|false"),
  /** Whether a transaction's first read of a table fixes the version for its later statements. */
  PIN_VERSION("fdrepair.pin_version", "off", "on|off|true|false"),
  CLIENT_MIN_MESSAGES("client_min_messages", "notice", "\\w+"),
  // The server sends no dates or rounded numbers, so every value of these is honoured.
  DATE_STYLE("DateStyle", "ISO, MDY", ".+"),
  INTERVAL_STYLE("IntervalStyle", "postgres", "\\w+"),
  TIME_ZONE("TimeZone", "UTC", ".+"),
  EXTRA_FLOAT_DIGITS("extra_float_digits", "1", "[1-3]");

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

  public static Setting forName(String name) {
    return Stream.of(values())
        .filter(setting -> setting.sqlName.equalsIgnoreCase(name))
        .findFirst()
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

  void checkValue(String value) {
    if (!acceptedValues.matcher(value).matches()) {
      throw SqlException.ofUnsupported(
          "%s = '%s'".formatted(sqlName, value), "the default is '" + defaultValue + "'");
    }
  }
}
