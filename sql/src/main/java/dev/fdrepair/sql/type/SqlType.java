package dev.fdrepair.sql.type;

import com.google.common.base.Ascii;
import com.google.common.primitives.Longs;
import dev.fdrepair.core.Value;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The types of result columns. Every table column is TEXT. Values are held in text format. */
public enum SqlType {
  TEXT(25, -1, "text"),
  BIGINT(20, Long.BYTES, "bigint"),
  DOUBLE(701, Double.BYTES, "double precision"),
  BOOLEAN(16, 1, "boolean"),
  TIMESTAMPTZ(1184, Long.BYTES, "timestamp with time zone");

  private final int oid;
  private final int size;
  private final String sqlName;

  SqlType(int oid, int size, String sqlName) {
    this.oid = oid;
    this.size = size;
    this.sqlName = sqlName;
  }

  public int getOid() {
    return oid;
  }

  /** Returns the length of the binary format, or -1 if it varies. */
  public int getSize() {
    return size;
  }

  public String getSqlName() {
    return sqlName;
  }

  public byte[] encodeBinary(Value value) {
    return switch (this) {
      case TEXT -> value.getBytes();
      case BIGINT -> Longs.toByteArray(Long.parseLong(value.toString()));
      case DOUBLE ->
          Longs.toByteArray(Double.doubleToLongBits(Double.parseDouble(value.toString())));
      case TIMESTAMPTZ ->
          Longs.toByteArray(
              ChronoUnit.MICROS.between(
                  DateTimeText.EPOCH, DateTimeText.parseInstant(value.toString(), ZoneOffset.UTC)));
      case BOOLEAN -> new byte[] {(byte) (parseBoolean(value.toString()) ? 1 : 0)};
    };
  }

  /** Returns the text format of strings, numbers, booleans and cell values. */
  public static List<@Nullable Value> formatRow(@Nullable Object... cells) {
    List<@Nullable Value> row = new ArrayList<>(cells.length);
    for (Object cell : cells) {
      row.add(
          switch (cell) {
            case null -> null;
            case Value value -> value;
            case Instant instant -> Value.of(DateTimeText.formatInstant(instant, ZoneOffset.UTC));
            case Boolean flag -> Value.of(formatBoolean(flag));
            default -> Value.of(cell.toString());
          });
    }
    return row;
  }

  public static String formatBoolean(boolean flag) {
    return flag ? "t" : "f";
  }

  public static boolean parseBoolean(String text) {
    return switch (Ascii.toLowerCase(text)) {
      case "t", "true", "on", "yes", "1" -> true;
      case "f", "false", "off", "no", "0" -> false;
      default -> throw BOOLEAN.createInputError(text);
    };
  }

  public static long parseBigint(String text) {
    Long number = Longs.tryParse(text);
    if (number == null) {
      throw BIGINT.createInputError(text);
    }
    return number;
  }

  private SqlException createInputError(String text) {
    return new SqlException(
        SqlState.INVALID_TEXT_REPRESENTATION,
        "invalid input syntax for type %s: \"%s\"",
        sqlName,
        text);
  }
}
