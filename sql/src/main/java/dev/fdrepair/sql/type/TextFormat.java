package dev.fdrepair.sql.type;

import com.google.common.base.Ascii;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.ZoneId;
import java.util.UUID;

/** Validates input, and returns the text that PostgreSQL would print for it. */
public final class TextFormat {
  private static final long MAX_OID = 0xFFFF_FFFFL;

  private TextFormat() {}

  /** {@code zone} is that of a timestamp without an offset, and of the result. */
  public static String normalizeText(String text, SqlType type, ZoneId zone) {
    try {
      return switch (type.getCategory()) {
        case STRING -> normalizeString(text, type);
        case BOOLEAN -> SqlType.formatBoolean(SqlType.parseBoolean(text.strip()));
        case NUMBER, OBJECT_ID -> normalizeNumber(text.strip(), type);
        case DATE -> normalizeDate(text, type, zone);
        case TIME -> DateTimeText.formatTime(DateTimeText.parseTime(text));
        // Only the engine parses an interval.
        case INTERVAL -> text;
        case ARRAY ->
            ArrayText.mapElements(
                text, element -> normalizeText(element, type.getElementType(), zone));
        case RECORD -> throw SqlException.ofUnsupported("a value of type record");
      };
    } catch (IllegalArgumentException _) {
      throw type.createInputError(text);
    }
  }

  private static String normalizeString(String text, SqlType type) {
    return switch (type) {
      case UUID -> UUID.fromString(text.length() == 32 ? insertHyphens(text) : text).toString();
      case REGPROC -> text.substring(text.indexOf('.') + 1);
      default -> text;
    };
  }

  private static String insertHyphens(String digits) {
    return new StringBuilder(digits)
        .insert(20, '-')
        .insert(16, '-')
        .insert(12, '-')
        .insert(8, '-')
        .toString();
  }

  private static String normalizeNumber(String text, SqlType type) {
    NumberText.checkDigitCount(text.length());
    return switch (type) {
      case REAL -> NumberText.formatFloat(Float.parseFloat(toJavaNotation(text)));
      case DOUBLE -> NumberText.formatDouble(Double.parseDouble(toJavaNotation(text)));
      case NUMERIC -> NumberText.formatNumeric(new BigDecimal(text));
      default -> {
        var number = new BigInteger(text);
        boolean isInRange =
            type.isInteger()
                ? number.bitLength() < type.getSize() * Byte.SIZE
                : number.signum() >= 0 && number.compareTo(BigInteger.valueOf(MAX_OID)) <= 0;
        if (!isInRange) {
          throw new SqlException(
              SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
              "value \"%s\" is out of range for type %s",
              text,
              type.getSqlName());
        }
        yield number.toString();
      }
    };
  }

  private static String normalizeDate(String text, SqlType type, ZoneId zone) {
    return switch (type) {
      case DATE -> DateTimeText.parseLocal(text).toLocalDate().toString();
      case TIMESTAMP -> DateTimeText.formatLocal(DateTimeText.parseLocal(text));
      default -> DateTimeText.formatInstant(DateTimeText.parseInstant(text, zone), zone);
    };
  }

  private static String toJavaNotation(String floatText) {
    return switch (Ascii.toLowerCase(floatText)) {
      case "nan", "-nan" -> "NaN";
      case "inf", "infinity" -> "Infinity";
      case "-inf", "-infinity" -> "-Infinity";
      default -> floatText;
    };
  }
}
