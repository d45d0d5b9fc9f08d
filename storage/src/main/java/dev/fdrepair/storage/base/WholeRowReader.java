package dev.fdrepair.storage.base;

import com.google.common.base.Suppliers;
import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.table.CellHasher;
import dev.fdrepair.core.table.RowHashes;
import dev.fdrepair.storage.column.EncodedColumn;
import dev.fdrepair.storage.file.ReadScope;
import dev.fdrepair.storage.segment.Segment;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads all cells of a segment's row, and verifies them with the row's stored hash instead of the
 * checksums of about three blocks per cell. Thread-safe.
 */
final class WholeRowReader {
  /** Bounds what a read decodes before its caller can reserve memory. */
  static final long MAX_ROW_BYTES = 1 << 20;

  static final int MAX_COLUMN_COUNT = 256;

  /** Verifying a cell by its blocks costs about this many times as much as by its row's hash. */
  private static final int BLOCK_COST_RATIO = 4;

  private static final int MIN_CELL_COUNT = 3;

  private record HasherKey(long seed, int columnCount) {}

  /** All segments of a table have one seed. */
  private static final LoadingCache<HasherKey, List<CellHasher>> HASHERS =
      CacheBuilder.newBuilder()
          .maximumSize(16)
          .build(
              CacheLoader.from(key ->
                  IntStream.range(0, key.columnCount())
                      .mapToObj(column -> new CellHasher(key.seed(), column))
                      .toList()));

  private final Segment segment;
  private final int columnCount;
  private final long cacheId = RowCache.createSegmentId();
  private final Supplier<Optional<RowHashes>> usableHashes;

  WholeRowReader(Segment segment, int columnCount) {
    this.segment = segment;
    this.columnCount = columnCount;
    usableHashes =
        Suppliers.memoize(() ->
            columnCount <= MAX_COLUMN_COUNT && segment.getMaxRowBytes() <= MAX_ROW_BYTES
                ? Optional.ofNullable(segment.getRowHashes())
                : Optional.empty());
  }

  void evictCachedRows() {
    RowCache.removeRows(cacheId);
  }

  boolean isFasterFor(int cellCount) {
    return cellCount >= Math.max(MIN_CELL_COUNT, columnCount / BLOCK_COST_RATIO);
  }

  void prefetchCells(int row, List<Integer> columns) {
    if (isFasterFor(columns.size())) {
      var _ = readRow(row);
      return;
    }
    EncodedColumn[] sources =
        columns.stream().map(segment::getColumn).toArray(EncodedColumn[]::new);
    if (Arrays.stream(sources).mapToLong(EncodedColumn::getMaxCellBytes).sum() <= MAX_ROW_BYTES) {
      var _ = EncodedColumn.readCells(sources, repeatRow(row, sources.length));
    }
  }

  /**
   * Returns the verified cells, or null if the caller must read them one by one. That read also
   * names the damage if the hash differs.
   */
  @Nullable Value @Nullable [] readRow(int row) {
    RowHashes hashes = usableHashes.get().orElse(null);
    if (hashes == null) {
      return null;
    }
    return RowCache.getOrRead(
        cacheId,
        row,
        columnCount,
        () ->
            ReadScope.<@Nullable Value @Nullable []>readVerified(() -> readHashedRow(hashes, row)));
  }

  private @Nullable Value @Nullable [] readHashedRow(RowHashes hashes, int row) {
    var columns = new EncodedColumn[columnCount];
    Arrays.setAll(columns, segment::getColumn);
    int[] rows = repeatRow(row, columnCount);
    @Nullable Value[] cells;
    try {
      cells = EncodedColumn.readCells(columns, rows, column -> !hashes.getColumns().get(column));
    } catch (IndexOutOfBoundsException | NegativeArraySizeException _) {
      return null;
    }
    long[] remainder = new long[1];
    hashes.gatherHashes(rows, 0, 1, remainder);
    List<CellHasher> hashers = HASHERS.getUnchecked(new HasherKey(hashes.getSeed(), columnCount));
    for (int column = 0; column < columnCount; column++) {
      Value cell = cells[column];
      if (cell != null && hashes.getColumns().get(column)) {
        remainder[0] -= hashers.get(column).hashCell(cell.getBytes(), 0, cell.getLength());
      }
    }
    return remainder[0] == 0 ? cells : null;
  }

  private static int[] repeatRow(int row, int count) {
    int[] rows = new int[count];
    Arrays.fill(rows, row);
    return rows;
  }
}
