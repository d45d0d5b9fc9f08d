package dev.fdrepair.server.sql.wire;

import com.google.common.base.Preconditions;
import dev.fdrepair.client.table.wire.RowLimits;
import dev.fdrepair.server.sql.type.ArrayText;
import dev.fdrepair.server.sql.type.Datum;
import dev.fdrepair.server.sql.type.SqlException;
import dev.fdrepair.server.sql.type.SqlState;
import dev.fdrepair.server.sql.type.TextDecoding;
import java.math.BigDecimal;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The types that a parameter can have, alone or as the elements of an array for {@code ANY}. */
enum ParameterType {
  TEXT(25, 1009),
  VARCHAR(1043, 1015),
  BPCHAR(1042, 1014),
  NAME(19, 1003),
  BOOLEAN(16, 1000),
  INT2(21, 1005),
  INT4(23, 1007),
  INT8(20, 1016),
  FLOAT4(700, 1021),
  FLOAT8(701, 1022),
  NUMERIC(1700, 1231);

  private static final List<ParameterType> TYPES = List.of(values());
  private static final int UNKNOWN_OID = 705;
  private static final int NUMERIC_NEGATIVE_SIGN = 0x4000;
  private static final int NUMERIC_GROUP_DIGITS = 4;
  private static final int MAX_NUMERIC_DIGITS = 1_000;

  private final int oid;
  private final int arrayOid;

  ParameterType(int oid, int arrayOid) {
    this.oid = oid;
    this.arrayOid = arrayOid;
  }

  /** A parameter whose type the client has left open is text. */
  static int resolveOid(int declaredOid) {
    return declaredOid == 0 || declaredOid == UNKNOWN_OID ? TEXT.oid : declaredOid;
  }

  /** Decodes {@code bytes}, which are null for NULL. */
  static Datum decodeParameter(int oid, boolean isBinary, @Nullable ByteBuffer bytes) {
    for (ParameterType type : TYPES) {
      if (oid == type.oid || oid == type.arrayOid) {
        if (bytes == null || !isBinary) {
          return new Datum(bytes == null ? null : TextDecoding.decodeUtf8(bytes), type.isNumber());
        }
        return new Datum(
            oid == type.oid
                ? type.decodeBinary(bytes)
                : type.decodeBinaryArray(new Message(Message.BIND, bytes)),
            type.isNumber());
      }
    }
    if (bytes == null) {
      return Datum.NULL;
    }
    throw new SqlException(
        SqlState.DATATYPE_MISMATCH,
        "a parameter has the type with OID %d; cells are text, so pass a string",
        oid);
  }

  private boolean isNumber() {
    return compareTo(INT2) >= 0;
  }

  private String decodeBinary(ByteBuffer bytes) {
    try {
      String text =
          switch (this) {
            case TEXT, VARCHAR, BPCHAR, NAME -> TextDecoding.decodeUtf8(bytes);
            case BOOLEAN -> Boolean.toString(bytes.get() != 0);
            case INT2 -> Short.toString(bytes.getShort());
            case INT4 -> Integer.toString(bytes.getInt());
            case INT8 -> Long.toString(bytes.getLong());
            case FLOAT4 -> new BigDecimal(Float.toString(bytes.getFloat())).toPlainString();
            case FLOAT8 -> BigDecimal.valueOf(bytes.getDouble()).toPlainString();
            case NUMERIC -> decodeNumeric(bytes).toPlainString();
          };
      Preconditions.checkArgument(!bytes.hasRemaining());
      return text;
    } catch (BufferUnderflowException | IllegalArgumentException | ArithmeticException _) {
      throw new SqlException(
          SqlState.INVALID_BINARY_REPRESENTATION,
          "a binary parameter is not a finite value of type %s",
          this);
    }
  }

  /** The format is a header and groups of four digits; the weight is the first group's exponent. */
  private static BigDecimal decodeNumeric(ByteBuffer bytes) {
    int groupCount = bytes.getShort();
    int weight = bytes.getShort();
    int sign = bytes.getShort();
    int scale = bytes.getShort();
    Preconditions.checkArgument(sign == 0 || sign == NUMERIC_NEGATIVE_SIGN);
    RowLimits.checkLimit(
        "the number of digits of a numeric parameter",
        Math.max(Math.abs(scale), NUMERIC_GROUP_DIGITS * Math.max(groupCount, Math.abs(weight))),
        MAX_NUMERIC_DIGITS);
    BigDecimal magnitude = BigDecimal.ZERO;
    for (int group = 0; group < groupCount; group++) {
      magnitude =
          magnitude.add(
              BigDecimal.valueOf(bytes.getShort(), NUMERIC_GROUP_DIGITS * (group - weight)));
    }
    return (sign == 0 ? magnitude : magnitude.negate()).setScale(scale);
  }

  /** The header has the dimension count, flags, the element type, and a size and a bound each. */
  private String decodeBinaryArray(Message array) {
    int dimensionCount = array.readInt();
    if (dimensionCount != 0 && dimensionCount != 1) {
      throw SqlException.ofUnsupported("an array of " + dimensionCount + " dimensions");
    }
    var _ = array.readBytes(Integer.BYTES * (2 + 2 * dimensionCount));
    List<Datum> elements = new ArrayList<>();
    while (array.body().hasRemaining()) {
      elements.add(decodeParameter(oid, true, array.readValue()));
    }
    return ArrayText.formatElements(elements);
  }
}
