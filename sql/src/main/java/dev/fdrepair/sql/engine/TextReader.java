package dev.fdrepair.sql.engine;

import com.google.common.base.Verify;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.LongStream;
import org.duckdb.DuckDBColumnType;
import org.duckdb.DuckDBDataChunkReader;
import org.duckdb.DuckDBReadableVector;

/** Sends the cells of a result's vector from the engine's memory, without a copy on the heap. */
final class TextReader {
  private final DuckDBReadableVector vector;
  private final long address;

  private TextReader(DuckDBReadableVector vector) {
    Verify.verify(vector.getType() == DuckDBColumnType.VARCHAR, "expected a VARCHAR column");
    this.vector = vector;
    this.address = TextVectors.getAddress((ByteBuffer) TextVectors.INPUT_DATA.get(vector));
  }

  static List<TextReader> createReaders(DuckDBDataChunkReader chunk) {
    return LongStream.range(0, chunk.columnCount())
        .mapToObj(column -> new TextReader(chunk.vector(column)))
        .toList();
  }

  void sendCell(int row, EngineChannel channel) throws IOException {
    if (vector.isNull(row)) {
      channel.writeInt(EngineChannel.NULL_LENGTH);
      return;
    }
    MemorySegment memory = TextVectors.ADDRESS_SPACE;
    long start = address + (long) row * TextVectors.STRING_BYTES;
    int length = memory.get(ValueLayout.JAVA_INT_UNALIGNED, start);
    channel.writeBytes(
        memory,
        length <= TextVectors.MAX_INLINE_BYTES
            ? start + Integer.BYTES
            : memory.get(ValueLayout.JAVA_LONG_UNALIGNED, start + Long.BYTES),
        length);
  }
}
