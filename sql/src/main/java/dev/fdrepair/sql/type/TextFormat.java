package dev.fdrepair.sql.type;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Ascii;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.ZoneId;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Validates input, and returns the text that PostgreSQL would print for it. */
public final class TextFormat {
  private static final long MAX_OID = 0xFFFF_FFFFL;

  /** The JDK's parsers also accept the digits of other scripts, and forms such as 1f and 0x1p3. */
  private static final Pattern DECIMAL =
      Pattern.compile("[-+]?(?<digits>\\d++\\.?\\d*+|\\.\\d++)(?:[eE][-+]?\\d++)?");

  private static final Pattern UUID_DIGITS =
      Pattern.compile("\\p{XDigit}{4}(?:-?\\p{XDigit}{4}){7}");

  private static final Pattern INTERVAL_WITH_TIME = Pattern.compile("[^:]*+:[\\d:.]*+");

  private TextFormat() {}

  /** {@code zone} is that of a timestamp without an offset, and of the result. */
  public static String normalizeText(String text, SqlType type, ZoneId zone) {
    try {
      return switch (type.getCategory()) {
        case STRING -> normalizeString(text, type);
        case BOOLEAN -> SqlType.formatBoolean(SqlType.parseBoolean(text.trim()));
        case NUMBER, OBJECT_ID -> normalizeNumber(text.trim(), type);
        case DATE -> normalizeDate(text, type, zone);
        case TIME -> DateTimeText.formatTime(DateTimeText.parseTime(text));
        case INTERVAL -> checkInterval(text);
        case ARRAY ->
            ArrayText.mapElements(
                text, element -> normalizeText(element, type.getElementType(), zone));
        case RECORD -> throw SqlException.ofUnsupported("a value of type record");
      };
    } catch (IllegalArgumentException _) {
      throw type.createInputError(text);
    }
  }

  /** Only the engine parses an interval, but it ignores whatever follows a time of day. */
  private static String checkInterval(String text) {
    if (text.contains(":") && !INTERVAL_WITH_TIME.matcher(text.trim()).matches()) {
      throw new SqlException(
          SqlState.INVALID_DATETIME_FORMAT,
          "invalid input syntax for type interval: \"%s\"; use the form 1 day 22:00:00",
          text);
    }
    return text;
  }

  private static String normalizeString(String text, SqlType type) {
    return switch (type) {
      case UUID -> normalizeUuid(text);
      case REGPROC -> text.substring(text.indexOf('.') + 1);
      default -> text;
    };
  }

  private static String normalizeUuid(String text) {
    String digits =
        text.startsWith("{") && text.endsWith("}") ? text.substring(1, text.length() - 1) : text;
    checkArgument(UUID_DIGITS.matcher(digits).matches());
    return new StringBuilder(Ascii.toLowerCase(digits.replace("-", "")))
        .insert(20, '-')
        .insert(16, '-')
        .insert(12, '-')
        .insert(8, '-')
        .toString();
  }

  private static String normalizeNumber(String text, SqlType type) {
    NumberText.checkDigitCount(text.length());
    if (type == SqlType.REAL || type == SqlType.DOUBLE) {
      return normalizeFloat(text, type);
    }
    checkArgument(DECIMAL.matcher(text).matches());
    return switch (type) {
      case NUMERIC -> NumberText.formatNumeric(new BigDecimal(text));
      default -> {
        var number = new BigInteger(text);
        boolean isInRange =
            type.isInteger()
                ? number.bitLength() < type.getSize() * Byte.SIZE
                : number.signum() >= 0 && number.compareTo(BigInteger.valueOf(MAX_OID)) <= 0;
        if (!isInRange) {
          throw createRangeError(text, type);
        }
        yield number.toString();
      }
    };
  }

  private static String normalizeDate(String text, SqlType type, ZoneId zone) {
    String infinity = DateTimeText.findInfinity(text);
    if (infinity != null) {
      return infinity;
    }
    return switch (type) {
      case DATE -> DateTimeText.formatDate(DateTimeText.parseDate(text));
      case TIMESTAMP -> DateTimeText.formatLocal(DateTimeText.parseLocal(text));
      default -> DateTimeText.formatInstant(DateTimeText.parseInstant(text, zone), zone);
    };
  }

  private static String normalizeFloat(String text, SqlType type) {
    Matcher decimal = DECIMAL.matcher(text);
    if (!decimal.matches()) {
      return switch (Ascii.toLowerCase(text)) {
        case "nan", "-nan" -> "NaN";
        case "inf", "+inf", "infinity", "+infinity" -> "Infinity";
        case "-inf", "-infinity" -> "-Infinity";
        default -> throw type.createInputError(text);
      };
    }
    double number = type == SqlType.REAL ? Float.parseFloat(text) : Double.parseDouble(text);
    if (Double.isInfinite(number)
        || (number == 0 && new BigDecimal(decimal.group("digits")).signum() != 0)) {
      throw createRangeError(text, type);
    }
    return type == SqlType.REAL
        ? NumberText.formatFloat((float) number)
        : NumberText.formatDouble(number);
  }

  private static SqlException createRangeError(String text, SqlType type) {
    return new SqlException(
        SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
        "value \"%s\" is out of range for type %s",
        text,
        type.getSqlName());
  }
}
