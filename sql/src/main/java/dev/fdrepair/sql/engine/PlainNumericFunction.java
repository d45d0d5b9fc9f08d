package dev.fdrepair.sql.engine;

import com.google.common.math.LongMath;
import dev.fdrepair.client.table.wire.ShortCopies;
import java.nio.ByteBuffer;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.stream.IntStream;
import org.duckdb.DuckDBDataChunkReader;
import org.duckdb.DuckDBFunctions;
import org.duckdb.DuckDBLogicalType;
import org.duckdb.DuckDBReadableVector;
import org.duckdb.DuckDBScalarFunction;
import org.duckdb.DuckDBWritableVector;

/**
 * The scalar function that parses a short decimal number, such as {@code -12.50}, several times as
 * fast as the engine's cast. Its result is NULL for any other text.
 */
final class PlainNumericFunction implements DuckDBScalarFunction {
  static final String NAME = "fdrepair_plain_numeric";

  private static final int PRECISION = 38;

  /** A numeric is a little-endian integer of this size. */
  private static final int NUMERIC_BYTES = 2 * Long.BYTES;

  /** By the number of fraction digits. */
  private static final long[] SCALE_FACTORS =
      IntStream.rangeClosed(0, TextVectors.MAX_INLINE_BYTES)
          .mapToLong(digitCount -> LongMath.pow(10, EngineSql.NUMERIC_SCALE - digitCount))
          .toArray();

  static void register(Connection connection) throws SQLException {
    try (var builder = DuckDBFunctions.scalarFunction();
        var numeric = DuckDBLogicalType.decimal(PRECISION, EngineSql.NUMERIC_SCALE)) {
      builder
          .withName(NAME)
          .withParameter(String.class)
          .withReturnType(numeric)
          .withVectorizedFunction(new PlainNumericFunction())
          .register(connection);
    }
  }

  @Override
  public void apply(DuckDBDataChunkReader input, DuckDBWritableVector output) {
    DuckDBReadableVector texts = input.vector(0);
    int rowCount = (int) input.rowCount();
    byte[] strings = new byte[rowCount * TextVectors.STRING_BYTES];
    ((ByteBuffer) TextVectors.INPUT_DATA.get(texts)).get(0, strings);
    var numbers = (ByteBuffer) TextVectors.DATA.get(output);
    var validity = (ByteBuffer) TextVectors.VALIDITY.get(output);
    for (int first = 0; first < rowCount; first += Long.SIZE) {
      long validBits = 0;
      for (int row = first; row < Math.min(rowCount, first + Long.SIZE); row++) {
        if (!texts.isNull(row) && tryParse(strings, row, numbers)) {
          validBits |= 1L << row;
        }
      }
      validity.putLong(first / Byte.SIZE, validBits);
    }
  }

  private static boolean tryParse(byte[] strings, int row, ByteBuffer numbers) {
    int start = row * TextVectors.STRING_BYTES + Integer.BYTES;
    int length = (int) ShortCopies.loadWord(strings, start - Integer.BYTES);
    if (length <= 0 || length > TextVectors.MAX_INLINE_BYTES) {
      return false;
    }
    int end = start + length;
    boolean isNegative = strings[start] == '-';
    int firstDigit = isNegative ? start + 1 : start;
    int fractionStart = end;
    long digits = 0;
    for (int index = firstDigit; index < end; index++) {
      int digit = strings[index] - '0';
      if (digit >= 0 && digit <= 9) {
        digits = 10 * digits + digit;
      } else if (strings[index] == '.'
          && fractionStart == end
          && index > firstDigit
          && index < end - 1) {
        fractionStart = index + 1;
      } else {
        return false;
      }
    }
    long value = isNegative ? -digits : digits;
    long factor = SCALE_FACTORS[end - fractionStart];
    numbers
        .putLong(row * NUMERIC_BYTES, value * factor)
        .putLong(row * NUMERIC_BYTES + Long.BYTES, Math.multiplyHigh(value, factor));
    return firstDigit < end;
  }
}
