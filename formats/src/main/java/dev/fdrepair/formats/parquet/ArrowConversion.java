package dev.fdrepair.formats.parquet;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.primitives.Bytes;
import dev.fdrepair.core.Value;
import java.math.BigInteger;
import java.time.DateTimeException;
import java.util.HexFormat;
import java.util.Optional;
import java.util.function.UnaryOperator;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.apache.arrow.vector.types.pojo.Field;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;
import org.apache.parquet.schema.Type;

/**
 * The text of a column whose meaning only its Arrow field has: a period of pandas, or a 128-bit
 * integer of Polars.
 *
 * @param formatter converts the text of the Parquet type to that of the value
 * @param parser is the inverse, and throws for a text that is no such value
 */
public record ArrowConversion(UnaryOperator<String> formatter, UnaryOperator<String> parser) {
  private static final int INT128_BITS = 128;
  private static final int INT128_BYTES = INT128_BITS / Byte.SIZE;

  /** Whether {@code type} can need a conversion. That is cheaper to test than its Arrow field. */
  static boolean canApplyTo(Type type) {
    return NestedConversion.streamLeaves(type)
        .anyMatch(leaf -> isInt128Storage(leaf) || isPeriodStorage(leaf));
  }

  public static Optional<ArrowConversion> findConversion(Field field, Type type) {
    if (!type.isPrimitive()) {
      return NestedConversion.findConversion(field, type);
    }
    if (field.getType() instanceof ArrowType.Int integer
        && integer.getBitWidth() == INT128_BITS
        && isInt128Storage(type)) {
      boolean isSigned = integer.getIsSigned();
      return Optional.of(
          new ArrowConversion(
              text -> formatInt128(text, isSigned), text -> parseInt128(text, isSigned)));
    }
    return isPeriodStorage(type) ? PandasPeriods.findConversion(field) : Optional.empty();
  }

  /** Returns {@code cell} as its Parquet type has it. Throws INVALID_INPUT if it does not fit. */
  public Value parseCell(Value cell, String columnName) {
    try {
      return Value.of(parser.apply(cell.toString()));
    } catch (IllegalArgumentException | ArithmeticException | DateTimeException failure) {
      throw ParquetWriteSupport.createMisfitError(cell, columnName, failure);
    }
  }

  /** Returns {@code codec} with the text of the values. It must not be used for writing. */
  ParquetCodec convertCodec(ParquetCodec codec) {
    return new ParquetCodec(
        codec.reader().andThen(cell -> Value.of(formatter.apply(cell.toString()))),
        codec.writer(),
        text -> formatter.apply(parser.apply(text)));
  }

  private static boolean isPeriodStorage(Type type) {
    return ParquetColumnTypes.hasPhysicalType(type, PrimitiveTypeName.INT64)
        && ParquetColumnTypes.isNumber(type);
  }

  private static boolean isInt128Storage(Type type) {
    return ParquetColumnTypes.hasPhysicalType(type, PrimitiveTypeName.FIXED_LEN_BYTE_ARRAY)
        && type.getLogicalTypeAnnotation() == null
        && type.asPrimitiveType().getTypeLength() == INT128_BYTES;
  }

  /** Polars stores the bytes in little-endian order. */
  private static String formatInt128(String binaryText, boolean isSigned) {
    byte[] bytes =
        HexFormat.of()
            .parseHex(binaryText, ParquetCodec.BINARY_PREFIX.length(), binaryText.length());
    Bytes.reverse(bytes);
    return (isSigned ? new BigInteger(bytes) : new BigInteger(1, bytes)).toString();
  }

  private static String parseInt128(String text, boolean isSigned) {
    var number = new BigInteger(text);
    checkArgument(
        isSigned
            ? number.bitLength() < INT128_BITS
            : number.signum() >= 0 && number.bitLength() <= INT128_BITS,
        "expected at most 128 bits");
    byte[] bytes = new byte[INT128_BYTES];
    for (int index = 0; index < bytes.length; index++) {
      bytes[index] = number.shiftRight(index * Byte.SIZE).byteValue();
    }
    return ParquetCodec.BINARY_PREFIX + HexFormat.of().formatHex(bytes);
  }
}
