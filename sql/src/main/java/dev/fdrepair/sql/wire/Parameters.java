package dev.fdrepair.sql.wire;

import dev.fdrepair.sql.type.BinaryFormat;
import dev.fdrepair.sql.type.Datum;
import dev.fdrepair.sql.type.SqlException;
import dev.fdrepair.sql.type.SqlState;
import dev.fdrepair.sql.type.SqlType;
import dev.fdrepair.sql.type.TextDecoding;
import dev.fdrepair.sql.type.TextFormat;
import java.nio.ByteBuffer;
import java.time.ZoneId;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Decodes the parameters of a Bind message. */
final class Parameters {
  /** pgjdbc sends a java.sql.Date without a type, and with the offset of the client's zone. */
  private static final Pattern JDBC_DATE =
      Pattern.compile("(\\d{4}-\\d\\d-\\d\\d) [+-]\\d\\d(?::\\d\\d){0,2}");

  private Parameters() {}

  /** Returns UNKNOWN if the client has left the type open. */
  static SqlType resolveOid(int oid) {
    return oid == 0
        ? SqlType.UNKNOWN
        : SqlType.findByOid(oid)
            .orElseThrow(() ->
                new SqlException(
                    SqlState.DATATYPE_MISMATCH,
                    "a parameter has the type with OID %d; cells are text, so pass a string",
                    oid));
  }

  /** Returns the same text for a value in either format, however a driver spells it. */
  static Datum decodeParameter(
      SqlType type, boolean isBinary, @Nullable ByteBuffer bytes, ZoneId zone) {
    if (bytes == null) {
      return new Datum(null, type);
    }
    return new Datum(
        isBinary
            ? BinaryFormat.decodeValue(bytes, type, zone)
            : TextFormat.normalizeText(TextDecoding.decodeUtf8(bytes), type, zone),
        type);
  }

  static Datum removeJdbcDateOffset(Datum parameter) {
    String text = parameter.text();
    Matcher date =
        JDBC_DATE.matcher(text == null || parameter.type() != SqlType.UNKNOWN ? "" : text);
    return date.matches() ? new Datum(date.group(1), SqlType.UNKNOWN) : parameter;
  }
}
