package dev.fdrepair.sql.type;

import com.google.common.primitives.Longs;
import java.time.ZoneOffset;
import org.jspecify.annotations.Nullable;

/**
 * The value of a literal or a parameter.
 *
 * @param text the text format, or null for NULL. A numeric literal is as the client wrote it.
 */
public record Datum(@Nullable String text, SqlType type) {
  public static final Datum NULL = new Datum(null, SqlType.UNKNOWN);

  public static Datum ofBoolean(boolean flag) {
    return new Datum(SqlType.formatBoolean(flag), SqlType.BOOLEAN);
  }

  /**
   * Gives a numeric literal the narrowest type that PostgreSQL would. An exponent with a sign is
   * how drivers such as psycopg2 write a parameter, so that literal gets a parameter's text.
   */
  public static Datum ofNumber(String text) {
    if (text.contains("+") || text.contains("-")) {
      return new Datum(
          TextFormat.normalizeText(text, SqlType.NUMERIC, ZoneOffset.UTC), SqlType.NUMERIC);
    }
    Long number = Longs.tryParse(text);
    if (number == null) {
      return new Datum(text, SqlType.NUMERIC);
    }
    return new Datum(text, number == number.intValue() ? SqlType.INTEGER : SqlType.BIGINT);
  }

  /** Returns the result of a cast to text, which is what a cell stores. */
  public @Nullable String toCellText() {
    return text != null && type == SqlType.BOOLEAN
        ? Boolean.toString(SqlType.parseBoolean(text))
        : text;
  }

  public int getLength() {
    return text == null ? 0 : text.length();
  }
}
