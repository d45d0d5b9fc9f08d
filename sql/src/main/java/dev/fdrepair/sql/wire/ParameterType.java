package dev.fdrepair.sql.wire;

import com.google.common.base.Ascii;
import com.google.common.base.Preconditions;
import dev.fdrepair.sql.type.ArrayText;
import dev.fdrepair.sql.type.Datum;
import dev.fdrepair.sql.type.NumberText;
import dev.fdrepair.sql.type.SqlException;
import dev.fdrepair.sql.type.SqlState;
import dev.fdrepair.sql.type.SqlType;
import dev.fdrepair.sql.type.TextDecoding;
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
        return new Datum(
            bytes == null ? null : type.decodeValue(oid == type.arrayOid, isBinary, bytes),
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

  /** Returns the same text for a value in either format, however a driver spells it. */
  private String decodeValue(boolean isArray, boolean isBinary, ByteBuffer bytes) {
    if (isBinary) {
      return isArray ? decodeBinaryArray(new Message(Message.BIND, bytes)) : decodeBinary(bytes);
    }
    String text = TextDecoding.decodeUtf8(bytes);
    if (!isArray) {
      return normalizeText(text);
    }
    return ArrayText.formatElements(
        ArrayText.parseElements(Datum.ofText(text)).stream()
            .map(element ->
                element.text() == null ? element : Datum.ofText(normalizeText(element.text())))
            .toList());
  }

  private String normalizeText(String text) {
    try {
      return switch (this) {
        case TEXT, VARCHAR, BPCHAR, NAME -> text;
        case BOOLEAN -> Boolean.toString(SqlType.parseBoolean(text.strip()));
        case INT2, INT4, INT8 -> Long.toString(Long.parseLong(text.strip()));
        case FLOAT4 -> NumberText.formatFloat(Float.parseFloat(toJavaNotation(text)));
        case FLOAT8 -> NumberText.formatDouble(Double.parseDouble(toJavaNotation(text)));
        case NUMERIC -> {
          NumberText.checkDigitCount(text.length());
          yield NumberText.formatNumeric(new BigDecimal(text.strip()));
        }
      };
    } catch (NumberFormatException _) {
      throw new SqlException(
          SqlState.INVALID_TEXT_REPRESENTATION, "a parameter is not a value of type %s", this);
    }
  }

  private static String toJavaNotation(String floatText) {
    return switch (Ascii.toLowerCase(floatText)) {
      case "nan" -> "NaN";
      case "inf", "infinity" -> "Infinity";
      case "-inf", "-infinity" -> "-Infinity";
      default -> floatText;
    };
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
            case FLOAT4 -> NumberText.formatFloat(bytes.getFloat());
            case FLOAT8 -> NumberText.formatDouble(bytes.getDouble());
            case NUMERIC -> NumberText.formatNumeric(decodeNumeric(bytes));
          };
      Preconditions.checkArgument(!bytes.hasRemaining());
      return text;
    } catch (BufferUnderflowException | IllegalArgumentException | ArithmeticException _) {
      throw new SqlException(
          SqlState.INVALID_BINARY_REPRESENTATION,
          "a binary parameter is not a value of type %s",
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
    NumberText.checkDigitCount(
        Math.max(Math.abs(scale), NUMERIC_GROUP_DIGITS * Math.max(groupCount, Math.abs(weight))));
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
