package dev.fdrepair.formats.parquet;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Strings;
import com.google.common.base.Utf8;
import com.google.common.primitives.Shorts;
import dev.fdrepair.core.Value;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.math.RoundingMode;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoUnit;
import java.time.temporal.JulianFields;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Locale;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.ToLongFunction;
import java.util.function.UnaryOperator;
import org.apache.parquet.column.ColumnReader;
import org.apache.parquet.io.api.Binary;
import org.apache.parquet.io.api.RecordConsumer;
import org.apache.parquet.schema.LogicalTypeAnnotation.DateLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.DecimalLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.EnumLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.Float16LogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.IntLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.JsonLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.StringLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.TimeLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.TimestampLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.UUIDLogicalTypeAnnotation;
import org.apache.parquet.schema.PrimitiveType;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;
import org.apache.parquet.schema.Type;
import org.jspecify.annotations.Nullable;

/**
 * Converts the values of one Parquet type to text and back. Distinct values have distinct text, so
 * a value that a repair copies to another row is written back exactly.
 *
 * @param canonicalizer converts any text of a value to the one that is read, and throws if the text
 *     does not fit the type; null for a string
 */
public record ParquetCodec(
    Function<ColumnReader, Value> reader,
    BiConsumer<RecordConsumer, Value> writer,
    @Nullable UnaryOperator<String> canonicalizer) {
  static final String BINARY_PREFIX = "\\x";
  private static final int INT96_BYTES = 12;

  /** Returns the codec of {@code type}. An unknown annotation falls to the physical type. */
  static ParquetCodec of(PrimitiveType type) {
    return switch (type.getLogicalTypeAnnotation()) {
      case StringLogicalTypeAnnotation _,
          EnumLogicalTypeAnnotation _,
          JsonLogicalTypeAnnotation _ ->
          new ParquetCodec(
              ParquetCodec::readString,
              (output, cell) -> output.addBinary(Binary.fromConstantByteArray(cell.getBytes())),
              null);
      case IntLogicalTypeAnnotation integer -> createSizedIntegerCodec(type, integer);
      case DecimalLogicalTypeAnnotation decimal -> createDecimalCodec(type, decimal);
      case DateLogicalTypeAnnotation _ ->
          createCodecWithInfinity(
              type, day -> LocalDate.ofEpochDay(day).toString(), ParquetCodec::parseEpochDay);
      case TimeLogicalTypeAnnotation time ->
          createTimeCodec(type, ChronoUnit.valueOf(time.getUnit().name()));
      case TimestampLogicalTypeAnnotation timestamp -> createTimestampCodec(type, timestamp);
      case Float16LogicalTypeAnnotation _ ->
          createBinaryCodec(
              bytes ->
                  Float.toString(
                      Float.float16ToFloat(Short.reverseBytes(Shorts.fromByteArray(bytes)))),
              text -> Shorts.toByteArray(Short.reverseBytes(parseFloat16(text))));
      case UUIDLogicalTypeAnnotation _ ->
          createBinaryCodec(
              ParquetCodec::formatUuid,
              text -> requireLength(type, HexFormat.of().parseHex(text.replace("-", ""))));
      case null, default -> createPhysicalCodec(type);
    };
  }

  /**
   * Returns the conversion of a number to the text of the nearest value of a floating-point {@code
   * type}.
   */
  public static Optional<UnaryOperator<String>> findRounder(Type type) {
    if (type.getLogicalTypeAnnotation() instanceof Float16LogicalTypeAnnotation) {
      return Optional.of(text ->
          Float.toString(Float.float16ToFloat(Float.floatToFloat16(Float.parseFloat(text)))));
    }
    if (ParquetColumnTypes.hasPhysicalType(type, PrimitiveTypeName.FLOAT)) {
      return Optional.of(text -> Float.toString(Float.parseFloat(text)));
    }
    return ParquetColumnTypes.hasPhysicalType(type, PrimitiveTypeName.DOUBLE)
        ? Optional.of(text -> Double.toString(Double.parseDouble(text)))
        : Optional.empty();
  }

  /** Returns a codec that reads each 64-bit integer times {@code factor}. */
  ParquetCodec multiplyIntegers(long factor) {
    return factor == 1
        ? this
        : new ParquetCodec(
            input -> Value.of(Long.toString(Math.multiplyExact(input.getLong(), factor))),
            writer,
            canonicalizer);
  }

  private static ParquetCodec createPhysicalCodec(PrimitiveType type) {
    return switch (type.getPrimitiveTypeName()) {
      case BOOLEAN ->
          createTextCodec(
              input -> Boolean.toString(input.getBoolean()),
              (output, text) -> output.addBoolean(parseBoolean(text)),
              text -> Boolean.toString(parseBoolean(text)));
      case FLOAT ->
          createTextCodec(
              input -> Float.toString(input.getFloat()),
              (output, text) -> output.addFloat(parseFloatExactly(text)),
              text -> Float.toString(parseFloatExactly(text)));
      case DOUBLE ->
          createTextCodec(
              input -> Double.toString(input.getDouble()),
              (output, text) -> output.addDouble(parseDoubleExactly(text)),
              text -> Double.toString(parseDoubleExactly(text)));
      case INT32, INT64 -> createIntegerCodec(type, Long::toString, Long::parseLong);
      case INT96 -> createBinaryCodec(ParquetCodec::formatInt96, ParquetCodec::parseInt96);
      case BINARY, FIXED_LEN_BYTE_ARRAY ->
          createBinaryCodec(
              bytes -> BINARY_PREFIX + HexFormat.of().formatHex(bytes),
              text -> requireLength(type, parseBinary(type, text)));
    };
  }

  /** Text without the prefix is a string, which Impala and Hive store as unannotated binary. */
  private static byte[] parseBinary(PrimitiveType type, String text) {
    if (text.startsWith(BINARY_PREFIX)) {
      return HexFormat.of().parseHex(text, BINARY_PREFIX.length(), text.length());
    }
    checkArgument(type.getLogicalTypeAnnotation() == null, "expected hexadecimal digits");
    return text.getBytes(UTF_8);
  }

  private static byte[] requireLength(PrimitiveType type, byte[] bytes) {
    checkArgument(
        type.getPrimitiveTypeName() == PrimitiveTypeName.BINARY
            || bytes.length == type.getTypeLength(),
        "expected %s bytes",
        type.getTypeLength());
    return bytes;
  }

  private static ParquetCodec createSizedIntegerCodec(
      PrimitiveType type, IntLogicalTypeAnnotation integer) {
    LongFunction<String> unsignedFormatter =
        isInt32(type) ? bits -> Integer.toUnsignedString((int) bits) : Long::toUnsignedString;
    int unusedBits = Long.SIZE - integer.getBitWidth();
    return createIntegerCodec(
        type,
        integer.isSigned() ? Long::toString : unsignedFormatter,
        text -> {
          long number = integer.isSigned() ? Long.parseLong(text) : Long.parseUnsignedLong(text);
          long shifted = number << unusedBits;
          checkArgument(
              number == (integer.isSigned() ? shifted >> unusedBits : shifted >>> unusedBits),
              "expected at most %s bits",
              integer.getBitWidth());
          return isInt32(type) ? (int) number : number;
        });
  }

  private static ParquetCodec createDecimalCodec(
      PrimitiveType type, DecimalLogicalTypeAnnotation decimal) {
    int scale = decimal.getScale();
    Function<String, BigInteger> parser =
        text -> {
          BigDecimal number = new BigDecimal(text).stripTrailingZeros();
          checkArgument(
              number.signum() == 0
                  || (number.scale() <= scale
                      && (long) number.precision() - number.scale()
                          <= decimal.getPrecision() - scale),
              "expected a %s",
              decimal);
          return number.setScale(scale).unscaledValue();
        };
    if (isInt32(type) || type.getPrimitiveTypeName() == PrimitiveTypeName.INT64) {
      return createIntegerCodec(
          type,
          unscaled -> BigDecimal.valueOf(unscaled, scale).toPlainString(),
          text -> parser.apply(text).longValueExact());
    }
    return createBinaryCodec(
        bytes -> new BigDecimal(new BigInteger(bytes), scale).toPlainString(),
        text -> extendSign(parser.apply(text), type.getTypeLength()));
  }

  /** The hour is not limited to 23, because PostgreSQL and DuckDB write 24:00:00. */
  private static ParquetCodec createTimeCodec(PrimitiveType type, ChronoUnit unit) {
    long unitsPerHour = Duration.ofHours(1).dividedBy(unit.getDuration());
    return createIntegerCodec(
        type,
        amount -> {
          LocalTime remainder = LocalTime.MIDNIGHT.plus(Math.floorMod(amount, unitsPerHour), unit);
          return Strings.padStart(Long.toString(Math.floorDiv(amount, unitsPerHour)), 2, '0')
              + DateTimeFormatter.ISO_LOCAL_TIME.format(remainder).substring(2);
        },
        text -> {
          int hourLength = Math.max(0, text.indexOf(':'));
          Duration time =
              Duration.ofHours(Long.parseLong(text, 0, hourLength, 10))
                  .plusNanos(LocalTime.parse("00" + text.substring(hourLength)).toNanoOfDay());
          checkArgument(
              !text.startsWith("-") && time.compareTo(Duration.ofDays(1)) <= 0,
              "expected a time of day");
          return divideExactly(time, unit);
        });
  }

  private static ParquetCodec createTimestampCodec(
      PrimitiveType type, TimestampLogicalTypeAnnotation timestamp) {
    ChronoUnit unit = ChronoUnit.valueOf(timestamp.getUnit().name());
    DateTimeFormatter formatter =
        timestamp.isAdjustedToUTC()
            ? DateTimeFormatter.ISO_INSTANT
            : DateTimeFormatter.ISO_LOCAL_DATE_TIME.withZone(ZoneOffset.UTC);
    LongFunction<String> amountFormatter =
        amount -> formatter.format(Instant.EPOCH.plus(amount, unit));
    ToLongFunction<String> parser =
        text ->
            divideExactly(
                Duration.between(Instant.EPOCH, parseTimestamp(text, timestamp.isAdjustedToUTC())),
                unit);
    // The greatest count of nanoseconds is in the year 2262, and pandas uses it as a timestamp.
    return unit == ChronoUnit.NANOS
        ? createIntegerCodec(type, amountFormatter, parser)
        : createCodecWithInfinity(type, amountFormatter, parser);
  }

  /** DuckDB stores the infinite dates and timestamps as the greatest integer and its negation. */
  private static ParquetCodec createCodecWithInfinity(
      PrimitiveType type, LongFunction<String> formatter, ToLongFunction<String> parser) {
    long infinity = isInt32(type) ? Integer.MAX_VALUE : Long.MAX_VALUE;
    return createIntegerCodec(
        type,
        amount ->
            Math.abs(amount) != infinity
                ? formatter.apply(amount)
                : amount > 0 ? "infinity" : "-infinity",
        text ->
            switch (text) {
              case "infinity" -> infinity;
              case "-infinity" -> -infinity;
              default -> parser.applyAsLong(text);
            });
  }

  /**
   * A column that is not adjusted to UTC has no zone to which another offset could be converted.
   */
  private static Instant parseTimestamp(String text, boolean isAdjustedToUtc) {
    if (hasExpandedYear(text)) {
      return isAdjustedToUtc
          ? Instant.parse(text)
          : LocalDateTime.parse(text).toInstant(ZoneOffset.UTC);
    }
    TimestampText timestamp = TimestampText.parseText(text);
    checkArgument(
        isAdjustedToUtc
            || timestamp.getLocalDateTime().toInstant(ZoneOffset.UTC).equals(timestamp.instant()),
        "expected a timestamp without an offset");
    return timestamp.instant();
  }

  private static long parseEpochDay(String text) {
    return text.contains(":")
        ? divideExactly(
            Duration.between(Instant.EPOCH, parseTimestamp(text, false)), ChronoUnit.DAYS)
        : LocalDate.parse(text).toEpochDay();
  }

  /** ISO 8601 gives a sign to the years outside 0000 to 9999. */
  private static boolean hasExpandedYear(String text) {
    return text.startsWith("+") || text.startsWith("-");
  }

  private static long divideExactly(Duration duration, ChronoUnit unit) {
    long amount = duration.dividedBy(unit.getDuration());
    checkArgument(Duration.of(amount, unit).equals(duration), "rounding is necessary");
    return amount;
  }

  private static ParquetCodec createIntegerCodec(
      PrimitiveType type, LongFunction<String> formatter, ToLongFunction<String> parser) {
    UnaryOperator<String> canonicalizer = text -> formatter.apply(parser.applyAsLong(text));
    if (isInt32(type)) {
      return createTextCodec(
          input -> formatter.apply(input.getInteger()),
          (output, text) -> output.addInteger(Math.toIntExact(parser.applyAsLong(text))),
          canonicalizer);
    }
    return createTextCodec(
        input -> formatter.apply(input.getLong()),
        (output, text) -> output.addLong(parser.applyAsLong(text)),
        canonicalizer);
  }

  private static ParquetCodec createBinaryCodec(
      Function<byte[], String> formatter, Function<String, byte[]> parser) {
    return createTextCodec(
        input -> formatter.apply(input.getBinary().getBytes()),
        (output, text) -> output.addBinary(Binary.fromConstantByteArray(parser.apply(text))),
        text -> formatter.apply(parser.apply(text)));
  }

  private static ParquetCodec createTextCodec(
      Function<ColumnReader, String> reader,
      BiConsumer<RecordConsumer, String> writer,
      UnaryOperator<String> canonicalizer) {
    return new ParquetCodec(
        input -> Value.of(reader.apply(input)),
        (output, cell) -> writer.accept(output, cell.toString()),
        canonicalizer);
  }

  private static boolean parseBoolean(String text) {
    return switch (text.toLowerCase(Locale.ROOT)) {
      case "true", "t", "1" -> true;
      case "false", "f", "0" -> false;
      default -> throw new IllegalArgumentException("expected true or false");
    };
  }

  private static double parseDoubleExactly(String text) {
    double number = Double.parseDouble(text);
    checkUnrounded(text, number, Double.toString(number));
    return number;
  }

  private static float parseFloatExactly(String text) {
    float number = Float.parseFloat(text);
    checkUnrounded(text, number, Float.toString(number));
    return number;
  }

  private static short parseFloat16(String text) {
    short bits = Float.floatToFloat16(Float.parseFloat(text));
    checkUnrounded(text, Float.float16ToFloat(bits), Float.toString(Float.float16ToFloat(bits)));
    return bits;
  }

  /**
   * Throws unless {@code text} equals {@code shortestText}, or {@code number} has all of its
   * digits.
   */
  private static void checkUnrounded(String text, double number, String shortestText) {
    if (!text.equals(shortestText)) {
      var expected = new BigDecimal(text);
      checkArgument(
          expected.compareTo(new BigDecimal(shortestText)) == 0
              || expected.compareTo(
                      new BigDecimal(
                          number, new MathContext(expected.precision(), RoundingMode.HALF_EVEN)))
                  == 0,
          "rounding is necessary");
    }
  }

  private static boolean isInt32(PrimitiveType type) {
    return type.getPrimitiveTypeName() == PrimitiveTypeName.INT32;
  }

  private static Value readString(ColumnReader input) {
    byte[] bytes = input.getBinary().getBytesUnsafe();
    if (!Utf8.isWellFormed(bytes)) {
      throw new IllegalArgumentException("a string is not valid UTF-8");
    }
    return Value.wrap(bytes);
  }

  /**
   * Returns the big-endian two's complement of {@code number} in at least {@code minLength} bytes.
   */
  private static byte[] extendSign(BigInteger number, int minLength) {
    byte[] minimal = number.toByteArray();
    byte[] extended = new byte[Math.max(minLength, minimal.length)];
    Arrays.fill(extended, (byte) (number.signum() < 0 ? -1 : 0));
    System.arraycopy(minimal, 0, extended, extended.length - minimal.length, minimal.length);
    return extended;
  }

  private static String formatUuid(byte[] bytes) {
    ByteBuffer buffer = ByteBuffer.wrap(bytes);
    return new UUID(buffer.getLong(), buffer.getLong()).toString();
  }

  /** INT96 is the legacy timestamp: little-endian nanosecond of the day, then the Julian day. */
  private static String formatInt96(byte[] bytes) {
    ByteBuffer buffer = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
    long nanos = buffer.getLong();
    LocalDate date = LocalDate.EPOCH.with(JulianFields.JULIAN_DAY, buffer.getInt());
    if (nanos >= 0 || date.getLong(JulianFields.JULIAN_DAY) >= 0) {
      return DateTimeFormatter.ISO_LOCAL_DATE_TIME.format(date.atStartOfDay().plusNanos(nanos));
    }
    // Spark's microsecond count overflows in its latest years, and the same overflow restores it.
    long micros =
        date.toEpochDay() * TimeUnit.DAYS.toMicros(1) + TimeUnit.NANOSECONDS.toMicros(nanos);
    return DateTimeFormatter.ISO_LOCAL_DATE_TIME.format(
        LocalDate.EPOCH.atStartOfDay().plus(micros, ChronoUnit.MICROS));
  }

  private static byte[] parseInt96(String text) {
    LocalDateTime timestamp = LocalDateTime.ofInstant(parseTimestamp(text, false), ZoneOffset.UTC);
    return ByteBuffer.allocate(INT96_BYTES)
        .order(ByteOrder.LITTLE_ENDIAN)
        .putLong(timestamp.toLocalTime().toNanoOfDay())
        .putInt(Math.toIntExact(timestamp.getLong(JulianFields.JULIAN_DAY)))
        .array();
  }
}
