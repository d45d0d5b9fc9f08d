package dev.fdrepair.repair.count.codec;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.fdrepair.core.table.CellHasher;
import dev.fdrepair.repair.spill.SlabPool;
import dev.fdrepair.repair.table.ChangeLog;
import dev.fdrepair.repair.table.RowMapping;
import dev.fdrepair.repair.table.Snapshot;
import dev.fdrepair.repair.table.WorkingTable;
import dev.fdrepair.repair.wire.ByteSlice;
import dev.fdrepair.repair.wire.MessageWriter;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.BitSet;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The decoded snapshot cells of a pass's changed and rewritten rows. A cell in storage costs
 * several cache misses, and the count reads these for each of their groupings, before and after the
 * change, and again in the recheck. A cache that outgrows its memory releases it, and later cursors
 * read from storage. Thread-safe.
 *
 * <p>Rows get <em>slots</em> in mostly ascending order, so a cursor reads each column's locations
 * sequentially.
 */
public final class CellCache {
  /** A row's entry in a hash map that has just grown. */
  private static final int BYTES_PER_SLOT = 24;

  private static final int WORD_SHIFT = 6;

  /** Fewer rows than one in this many are not worth a bitmap. */
  private static final int MAX_ROWS_PER_FIRST_ROW = 1024;

  private final WorkingTable table;
  private final SlabPool pool;
  private final long maxBytes;
  private final IntFunction<CellHasher> hashers;

  /** Null once the cache has outgrown its memory. */
  private volatile CachedColumn @Nullable [] columns;

  @GuardedBy("this")
  private long reservedBytes;

  /** A bitmap of the first rows that were added. Each has its rank as its slot. */
  @GuardedBy("this")
  private long[] firstRows = LongArrays.EMPTY_ARRAY;

  /** For each word of {@link #firstRows} and for its end, the number of earlier rows. */
  @GuardedBy("this")
  private int[] ranks = {0};

  /** The other slots, by row or by the complement of an indexed row that has been deleted. */
  @GuardedBy("this")
  private final Int2IntOpenHashMap slotsByRow = new Int2IntOpenHashMap();

  /** The rows of the changes before this version have slots. */
  @GuardedBy("this")
  private int logVersion = ChangeLog.SNAPSHOT_VERSION;

  /** {@code hashers} returns the hasher of each column. */
  public CellCache(
      WorkingTable table, SlabPool pool, long maxBytes, IntFunction<CellHasher> hashers) {
    this.table = table;
    this.pool = pool;
    this.maxBytes = Math.min(maxBytes, Integer.MAX_VALUE / 4);
    this.hashers = hashers;
    columns = createColumns();
  }

  /**
   * Stores both cells of a {@code row} of the pass's snapshot that has changed in {@code column}
   * since the indexed snapshot. All changes must precede the first cursor.
   */
  public void addChange(int column, int row, ByteSlice oldCell, ByteSlice newCell) {
    CachedColumn[] cachedColumns = columns;
    if (cachedColumns != null) {
      cachedColumns[column].addChange(row, oldCell, newCell);
    }
  }

  /** Announces distinct, ascending rows that cursors will read. */
  public synchronized void addRows(int[] rows) {
    int wordCount = Math.ceilDiv(getSnapshot().getRowLimit(), Long.SIZE);
    if (getSlotCount() > 0 || rows.length < getSnapshot().getRowLimit() / MAX_ROWS_PER_FIRST_ROW) {
      var _ = tryFindSlots(rows);
    } else if (tryReserveBytes((long) (Long.BYTES + Integer.BYTES) * wordCount)) {
      firstRows = new long[wordCount];
      for (int row : rows) {
        firstRows[row >>> WORD_SHIFT] |= 1L << row;
      }
      ranks = new int[wordCount + 1];
      for (int word = 0; word < wordCount; word++) {
        ranks[word + 1] = ranks[word] + Long.bitCount(firstRows[word]);
      }
    }
  }

  /** Empties the cache, for a pass that will open no cursor over the indexed snapshot. */
  public synchronized void discardChanges() {
    releaseMemory();
    columns = createColumns();
  }

  /** Returns a cursor over the ascending {@code rows} of the pass's snapshot. */
  public CellCursor openCursor(BitSet columnSet, int[] rows) {
    CellCursor cursor = tryOpenCursor(columnSet, rows, null);
    return cursor != null ? cursor : CellCursor.openUncached(getSnapshot(), columnSet, rows);
  }

  /**
   * Returns a cursor over the ascending {@code oldRows} of the indexed snapshot. The cache must
   * have got {@linkplain #addChange all changes} in {@code columnSet}.
   *
   * @param newRows the row of each in the pass's snapshot, or {@link RowMapping#NO_ROW}
   */
  public CellCursor openOldCursor(
      BitSet columnSet, Snapshot oldSnapshot, int[] oldRows, int[] newRows) {
    int[] slotRows = new int[oldRows.length];
    for (int i = 0; i < slotRows.length; i++) {
      slotRows[i] = newRows[i] == RowMapping.NO_ROW ? ~oldRows[i] : newRows[i];
    }
    CellCursor cursor = tryOpenCursor(columnSet, slotRows, oldSnapshot);
    return cursor != null ? cursor : CellCursor.openUncached(oldSnapshot, columnSet, oldRows);
  }

  Snapshot getSnapshot() {
    return table.getSnapshot();
  }

  private CachedColumn[] createColumns() {
    return IntStream.range(0, table.getSchema().getColumnCount())
        .mapToObj(column -> new CachedColumn(this, column, hashers.apply(column)))
        .toArray(CachedColumn[]::new);
  }

  /** See {@link CachedColumn#findCells}. */
  private @Nullable CellCursor tryOpenCursor(
      BitSet columnSet, int[] rows, @Nullable Snapshot oldSnapshot) {
    CachedColumn[] cachedColumns = columns;
    int[] slots = tryFindSlots(rows);
    if (cachedColumns == null || slots == null) {
      return null;
    }
    var cursor = new Cursor(columnSet, rows.length);
    for (int column = columnSet.nextSetBit(0);
        column >= 0;
        column = columnSet.nextSetBit(column + 1)) {
      CachedColumn.Cells cells = cachedColumns[column].findCells(slots, rows, oldSnapshot);
      if (cells == null) {
        return null;
      }
      cursor.bytes[column] = cells.bytes();
      cursor.offsets[column] = cells.offsets();
    }
    return cursor;
  }

  /** Returns the slot of each row, or null if the cache is full. */
  synchronized int @Nullable [] tryFindSlots(int[] rows) {
    ChangeLog log = table.getChangeLog();
    if (logVersion < log.getVersion() && columns != null) {
      var allColumns = new BitSet();
      allColumns.set(0, table.getSchema().getColumnCount());
      int[] rewrittenRows = log.findChangedRows(allColumns, logVersion);
      logVersion = log.getVersion();
      addRows(rewrittenRows);
    }
    if (!tryReserveBytes((long) BYTES_PER_SLOT * rows.length)) {
      return null;
    }
    int oldSlotCount = slotsByRow.size();
    int[] slots = new int[rows.length];
    for (int i = 0; i < rows.length; i++) {
      int word = rows[i] >>> WORD_SHIFT;
      long bits = word < firstRows.length ? firstRows[word] : 0;
      slots[i] =
          (bits & (1L << rows[i])) != 0
              ? ranks[word] + Long.bitCount(bits & ((1L << rows[i]) - 1))
              : slotsByRow.computeIfAbsent(rows[i], _ -> getSlotCount());
    }
    releaseBytes((long) BYTES_PER_SLOT * (rows.length - (slotsByRow.size() - oldSlotCount)));
    return slots;
  }

  synchronized int getSlotCount() {
    return ranks[firstRows.length] + slotsByRow.size();
  }

  /** If it fails, the cache releases all its memory. */
  synchronized boolean tryReserveBytes(long byteCount) {
    if (columns != null
        && reservedBytes + byteCount <= maxBytes
        && pool.tryReserveBytes(byteCount)) {
      reservedBytes += byteCount;
      return true;
    }
    releaseMemory();
    return false;
  }

  @GuardedBy("this")
  private void releaseMemory() {
    columns = null;
    firstRows = LongArrays.EMPTY_ARRAY;
    ranks = new int[1];
    slotsByRow.clear();
    slotsByRow.trim();
    releaseBytes(reservedBytes);
  }

  @GuardedBy("this")
  private void releaseBytes(long byteCount) {
    reservedBytes -= byteCount;
    pool.releaseBytes(byteCount);
  }

  private static final class Cursor implements CellCursor {
    private static final int PREFETCHED_ROW_COUNT = 128;

    /** Keeps the compiler from removing loads whose only purpose is to fill the CPU cache. */
    @SuppressWarnings("UnusedVariable")
    private int prefetchedSum;

    private final int rowCount;
    private int index = -1;

    // By column.
    private final int[][] offsets;
    private final byte[][] bytes;

    Cursor(BitSet columnSet, int rowCount) {
      this.rowCount = rowCount;
      offsets = new int[columnSet.length()][];
      bytes = new byte[columnSet.length()][];
    }

    @Override
    public boolean advanceRow() {
      if (++index % PREFETCHED_ROW_COUNT == 0) {
        for (int column = 0; column < bytes.length; column++) {
          if (bytes[column] != null) {
            prefetchCells(offsets[column], bytes[column]);
          }
        }
      }
      return index < rowCount;
    }

    /** In this short loop, the cache misses of many cells overlap. */
    private void prefetchCells(int[] columnOffsets, byte[] cells) {
      int sum = 0;
      for (int i = index; i < Math.min(rowCount, index + PREFETCHED_ROW_COUNT); i++) {
        sum += cells[columnOffsets[i]];
      }
      prefetchedSum += sum;
    }

    @Override
    public void writeValue(int column, MessageWriter writer) {
      writer.copyValue(bytes[column], offsets[column][index]);
    }

    @Override
    public long hashValue(int column, CellHasher hasher) {
      return CachedColumn.readHash(bytes[column], offsets[column][index]);
    }
  }
}
