package dev.fdrepair.storage.base;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.env.MappedPages;
import dev.fdrepair.storage.segment.Segment;
import java.nio.ByteBuffer;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The recently read rows of all segments, while the process reads pages from the disk. A row takes
 * about 1 kB here, and a hundred pages in the page cache. Segments are immutable, so no entry
 * becomes stale. Thread-safe.
 */
final class RowCache {
  private static final long MAX_TOTAL_BYTES = Runtime.getRuntime().maxMemory() / 16;
  private static final int ENTRY_OVERHEAD_BYTES = 112;
  private static final int MAX_ROW_BYTES = Short.MAX_VALUE;
  private static final short NULL_LENGTH = -1;

  private static final AtomicLong NEXT_SEGMENT_ID = new AtomicLong();

  /** Each cell is its length in two bytes, followed by its bytes. */
  private static final Cache<Long, byte[]> ROWS =
      CacheBuilder.newBuilder()
          .maximumWeight(MAX_TOTAL_BYTES)
          .weigher((Long _, byte[] row) -> ENTRY_OVERHEAD_BYTES + row.length)
          .build();

  private RowCache() {}

  static long createSegmentId() {
    return NEXT_SEGMENT_ID.getAndIncrement();
  }

  static void removeRows(long segmentId) {
    ROWS.asMap().keySet().removeIf(key -> key / (Segment.MAX_ROW_COUNT + 1) == segmentId);
  }

  /** {@code reader} returns verified cells, or null. */
  static @Nullable Value @Nullable [] getOrRead(
      long segmentId, int row, int columnCount, Supplier<@Nullable Value @Nullable []> reader) {
    if (MappedPages.getFaultEpoch() == MappedPages.NO_FAULTS) {
      return reader.get();
    }
    long key = segmentId * (Segment.MAX_ROW_COUNT + 1) + row;
    byte[] encoded = ROWS.getIfPresent(key);
    if (encoded != null) {
      return decodeRow(encoded, columnCount);
    }
    @Nullable Value[] cells = reader.get();
    if (cells != null && countBytes(cells) <= MAX_ROW_BYTES) {
      ROWS.put(key, encodeRow(cells));
    }
    return cells;
  }

  private static int countBytes(@Nullable Value[] cells) {
    int byteCount = Short.BYTES * cells.length;
    for (Value cell : cells) {
      byteCount += cell == null ? 0 : cell.getLength();
    }
    return byteCount;
  }

  static byte[] encodeRow(@Nullable Value[] cells) {
    ByteBuffer output = ByteBuffer.allocate(countBytes(cells));
    for (Value cell : cells) {
      if (cell == null) {
        output.putShort(NULL_LENGTH);
      } else {
        output.putShort((short) cell.getLength()).put(cell.getBytes());
      }
    }
    return output.array();
  }

  static @Nullable Value[] decodeRow(byte[] encoded, int columnCount) {
    ByteBuffer input = ByteBuffer.wrap(encoded);
    @Nullable Value[] cells = new Value[columnCount];
    for (int column = 0; column < columnCount; column++) {
      short length = input.getShort();
      if (length != NULL_LENGTH) {
        byte[] bytes = new byte[length];
        input.get(bytes);
        cells[column] = Value.wrap(bytes);
      }
    }
    return cells;
  }
}
