package dev.fdrepair.sql.type;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Strings;
import com.google.common.io.ByteArrayDataOutput;
import com.google.common.io.ByteStreams;
import dev.fdrepair.core.Value;
import java.math.BigDecimal;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.time.DateTimeException;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Converts between the text and the binary formats of the protocol. */
public final class BinaryFormat {
  private static final LocalDateTime EPOCH = LocalDateTime.of(2000, 1, 1, 0, 0);
  private static final int NUMERIC_NEGATIVE_SIGN = 0x4000;
  private static final int NUMERIC_GROUP_DIGITS = 4;
  private static final int NULL_LENGTH = -1;
  private static final int MICROSECOND_DIGITS = 6;
  private static final Pattern INTERVAL =
      Pattern.compile(
          "(?:(?<years>\\S+) years? ?)?(?:(?<months>\\S+) mons? ?)?(?:(?<days>\\S+) days? ?)?"
              + "(?:(?<sign>[-+]?)(?<hours>\\d+):(?<minutes>\\d+):(?<seconds>[\\d.]+))?");

  private BinaryFormat() {}

  /** Returns the text format of {@code bytes}, with a timestamptz in {@code zone}. */
  public static String decodeValue(ByteBuffer bytes, SqlType type, ZoneId zone) {
    try {
      String text = readValue(bytes, type, zone);
      checkArgument(!bytes.hasRemaining());
      return text;
    } catch (BufferUnderflowException
        | IndexOutOfBoundsException
        | IllegalArgumentException
        | ArithmeticException
        | DateTimeException _) {
      throw new SqlException(
          SqlState.INVALID_BINARY_REPRESENTATION,
          "a binary parameter is not a value of type %s",
          type.getSqlName());
    }
  }

  public static byte[] encodeValue(Value value, SqlType type) {
    if (type.isString() && type != SqlType.UUID && type != SqlType.REGPROC) {
      return value.getBytes();
    }
    ByteArrayDataOutput output = ByteStreams.newDataOutput();
    String text = value.toString();
    switch (type) {
      case BOOLEAN -> output.writeBoolean(SqlType.parseBoolean(text));
      case SMALLINT -> output.writeShort(Short.parseShort(text));
      case INTEGER, OID -> output.writeInt((int) Long.parseLong(text));
      case BIGINT -> output.writeLong(Long.parseLong(text));
      case REAL -> output.writeFloat(Float.parseFloat(text));
      case DOUBLE -> output.writeDouble(Double.parseDouble(text));
      case NUMERIC -> writeNumeric(new BigDecimal(text), output);
      case UUID -> output.write(HexFormat.of().parseHex(text.replace("-", "")));
      case DATE -> output.writeInt(encodeDate(text));
      case TIMESTAMP, TIMESTAMPTZ -> output.writeLong(encodeTimestamp(text));
      case TIME -> output.writeLong(DateTimeText.parseTime(text));
      case INTERVAL -> writeInterval(text, output);
      default -> {
        if (!type.isArray() || type.isVector()) {
          throw createTypeError(type);
        }
        writeArray(ArrayText.parseElements(text), type.getElementType(), output);
      }
    }
    return output.toByteArray();
  }

  private static String readValue(ByteBuffer bytes, SqlType type, ZoneId zone) {
    return switch (type) {
      case BOOLEAN -> SqlType.formatBoolean(bytes.get() != 0);
      case SMALLINT -> Short.toString(bytes.getShort());
      case INTEGER -> Integer.toString(bytes.getInt());
      case OID -> Integer.toUnsignedString(bytes.getInt());
      case BIGINT -> Long.toString(bytes.getLong());
      case REAL -> NumberText.formatFloat(bytes.getFloat());
      case DOUBLE -> NumberText.formatDouble(bytes.getDouble());
      case NUMERIC -> NumberText.formatNumeric(readNumeric(bytes));
      case UUID -> new UUID(bytes.getLong(), bytes.getLong()).toString();
      // The parser refuses a value beyond the range of its type.
      case DATE -> TextFormat.normalizeText(decodeDate(bytes.getInt()), type, zone);
      case TIMESTAMP, TIMESTAMPTZ ->
          TextFormat.normalizeText(decodeTimestamp(bytes.getLong()), type, zone);
      case TIME -> DateTimeText.formatTime(bytes.getLong());
      case INTERVAL ->
          "%d microseconds %d days %d months"
              .formatted(bytes.getLong(), bytes.getInt(), bytes.getInt());
      default -> {
        if (type.isString()) {
          yield TextDecoding.decodeUtf8(bytes);
        }
        if (!type.isArray()) {
          throw createTypeError(type);
        }
        yield readArray(bytes, type.getElementType(), zone);
      }
    };
  }

  private static int encodeDate(String text) {
    return switch (text) {
      case DateTimeText.INFINITY -> Integer.MAX_VALUE;
      case DateTimeText.NEGATIVE_INFINITY -> Integer.MIN_VALUE;
      default ->
          Math.toIntExact(
              ChronoUnit.DAYS.between(EPOCH.toLocalDate(), DateTimeText.parseDate(text)));
    };
  }

  private static String decodeDate(int days) {
    return switch (days) {
      case Integer.MAX_VALUE -> DateTimeText.INFINITY;
      case Integer.MIN_VALUE -> DateTimeText.NEGATIVE_INFINITY;
      default -> DateTimeText.formatDate(EPOCH.toLocalDate().plusDays(days));
    };
  }

  private static long encodeTimestamp(String text) {
    return switch (text) {
      case DateTimeText.INFINITY -> Long.MAX_VALUE;
      case DateTimeText.NEGATIVE_INFINITY -> Long.MIN_VALUE;
      default ->
          ChronoUnit.MICROS.between(
              EPOCH.toInstant(ZoneOffset.UTC), DateTimeText.parseInstant(text, ZoneOffset.UTC));
    };
  }

  private static String decodeTimestamp(long micros) {
    if (micros == Long.MAX_VALUE || micros == Long.MIN_VALUE) {
      return micros > 0 ? DateTimeText.INFINITY : DateTimeText.NEGATIVE_INFINITY;
    }
    return DateTimeText.formatInstant(
        EPOCH.plus(micros, ChronoUnit.MICROS).toInstant(ZoneOffset.UTC), ZoneOffset.UTC);
  }

  private static SqlException createTypeError(SqlType type) {
    return SqlException.ofUnsupported(
        "the binary format of " + type.getSqlName(), "cast the value to text");
  }

  /** The format is a header and groups of four digits; the weight is the first group's exponent. */
  private static BigDecimal readNumeric(ByteBuffer bytes) {
    int groupCount = bytes.getShort();
    int weight = bytes.getShort();
    int sign = bytes.getShort();
    int scale = bytes.getShort();
    checkArgument(sign == 0 || sign == NUMERIC_NEGATIVE_SIGN);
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

  private static void writeNumeric(BigDecimal number, ByteArrayDataOutput output) {
    int scale = Math.max(0, number.scale());
    int fractionGroupCount = Math.ceilDiv(scale, NUMERIC_GROUP_DIGITS);
    String digits =
        number.abs().setScale(fractionGroupCount * NUMERIC_GROUP_DIGITS).unscaledValue().toString();
    int groupCount = number.signum() == 0 ? 0 : Math.ceilDiv(digits.length(), NUMERIC_GROUP_DIGITS);
    String paddedDigits = Strings.padStart(digits, groupCount * NUMERIC_GROUP_DIGITS, '0');
    output.writeShort(groupCount);
    output.writeShort(groupCount == 0 ? 0 : groupCount - fractionGroupCount - 1);
    output.writeShort(number.signum() < 0 ? NUMERIC_NEGATIVE_SIGN : 0);
    output.writeShort(scale);
    for (int start = 0; start < groupCount * NUMERIC_GROUP_DIGITS; start += NUMERIC_GROUP_DIGITS) {
      output.writeShort(
          Integer.parseInt(paddedDigits.substring(start, start + NUMERIC_GROUP_DIGITS)));
    }
  }

  private static void writeInterval(String text, ByteArrayDataOutput output) {
    Matcher fields = INTERVAL.matcher(text);
    checkArgument(fields.matches(), "unexpected format of an interval");
    Function<String, BigDecimal> getField =
        name -> new BigDecimal(requireNonNullElse(fields.group(name), "0"));
    long micros =
        TimeUnit.HOURS.toMicros(getField.apply("hours").longValue())
            + TimeUnit.MINUTES.toMicros(getField.apply("minutes").longValue())
            + getField.apply("seconds").movePointRight(MICROSECOND_DIGITS).longValue();
    output.writeLong("-".equals(fields.group("sign")) ? -micros : micros);
    output.writeInt(getField.apply("days").intValue());
    output.writeInt(12 * getField.apply("years").intValue() + getField.apply("months").intValue());
  }

  /** The header has the dimension count, flags, the element type, and a size and a bound each. */
  private static String readArray(ByteBuffer bytes, SqlType elementType, ZoneId zone) {
    int dimensionCount = bytes.getInt();
    if (dimensionCount != 0 && dimensionCount != 1) {
      throw SqlException.ofUnsupported("an array of " + dimensionCount + " dimensions");
    }
    bytes.position(bytes.position() + Integer.BYTES * (2 + 2 * dimensionCount));
    List<@Nullable String> elements = new ArrayList<>();
    while (bytes.hasRemaining()) {
      int length = bytes.getInt();
      elements.add(
          length == NULL_LENGTH
              ? null
              : decodeValue(bytes.slice(bytes.position(), length), elementType, zone));
      bytes.position(bytes.position() + Math.max(0, length));
    }
    return ArrayText.formatElements(elements);
  }

  private static void writeArray(
      List<@Nullable String> elements, SqlType elementType, ByteArrayDataOutput output) {
    output.writeInt(elements.isEmpty() ? 0 : 1);
    output.writeInt(elements.contains(null) ? 1 : 0);
    output.writeInt(elementType.getOid());
    if (!elements.isEmpty()) {
      output.writeInt(elements.size());
      output.writeInt(1);
    }
    for (String element : elements) {
      if (element == null) {
        output.writeInt(NULL_LENGTH);
      } else {
        byte[] bytes = encodeValue(Value.of(element), elementType);
        output.writeInt(bytes.length);
        output.write(bytes);
      }
    }
  }
}
