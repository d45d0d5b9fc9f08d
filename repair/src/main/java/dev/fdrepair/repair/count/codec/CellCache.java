package dev.fdrepair.repair.count.codec;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.fdrepair.repair.spill.SlabPool;
import dev.fdrepair.repair.table.ChangeLog;
import dev.fdrepair.repair.table.RowCursor;
import dev.fdrepair.repair.table.RowMapping;
import dev.fdrepair.repair.table.RowOrder;
import dev.fdrepair.repair.table.Snapshot;
import dev.fdrepair.repair.table.WorkingTable;
import dev.fdrepair.repair.wire.ByteSlice;
import dev.fdrepair.repair.wire.MessageWriter;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The decoded snapshot cells of a pass's changed and rewritten rows. A cell in storage costs
 * several cache misses, and the count reads these for each of their groupings, before and after the
 * change, and again in the recheck. A cache that outgrows its memory releases it, and later cursors
 * read from storage. Thread-safe.
 *
 * <p>Rows get <em>slots</em> in mostly ascending order, so a cursor reads each column's arrays
 * sequentially. A slot has two <em>entries</em> per column: one for the cell in the pass's
 * snapshot, and one for the cell in the indexed snapshot if that differs.
 */
public final class CellCache {
  /** A row's entry in a hash map that has just grown. */
  private static final int BYTES_PER_SLOT = 24;

  private static final int MAX_SCANNED_ROW_COUNT = 64;
  private static final int ENTRIES_PER_SLOT = 2;
  private static final int NEW_ENTRY = 0;
  private static final int OLD_ENTRY = 1;

  private final WorkingTable table;
  private final SlabPool pool;
  private final long maxBytes;

  /** Null once the cache has outgrown its memory. */
  private volatile Column @Nullable [] columns;

  @GuardedBy("this")
  private long reservedBytes;

  /** The first rows that were added, ascending. Each has its index as its slot. */
  @GuardedBy("this")
  private int[] firstRows = IntArrays.EMPTY_ARRAY;

  /** The other slots, by row or by the complement of an indexed row that has been deleted. */
  @GuardedBy("this")
  private final Int2IntOpenHashMap slotsByRow = new Int2IntOpenHashMap();

  /** The rows of the changes before this version have slots. */
  @GuardedBy("this")
  private int logVersion = ChangeLog.SNAPSHOT_VERSION;

  public CellCache(WorkingTable table, SlabPool pool, long maxBytes) {
    this.table = table;
    this.pool = pool;
    this.maxBytes = Math.min(maxBytes, Integer.MAX_VALUE / 2);
    columns =
        IntStream.range(0, table.getSchema().getColumnCount())
            .mapToObj(Column::new)
            .toArray(Column[]::new);
  }

  /** Announces distinct, ascending rows that cursors will read. */
  public synchronized void addRows(int[] rows) {
    if (getEntryCount() > 0) {
      var _ = tryFindEntries(rows);
    } else if (tryReserveBytes((long) Integer.BYTES * rows.length)) {
      firstRows = rows;
    }
  }

  /** Returns a cursor over the ascending {@code rows} of the pass's snapshot. */
  public CellCursor openCursor(BitSet columnSet, int[] rows) {
    int[] entries = tryFindEntries(rows);
    var cursor = new Cursor(columnSet, rows.length);
    return entries != null
            && tryLoadColumns(
                columnSet,
                column ->
                    column.tryLoadCells(entries, NEW_ENTRY, table.getSnapshot(), rows, cursor))
        ? cursor
        : CellCursor.openUncached(table.getSnapshot(), columnSet, rows);
  }

  /**
   * Returns a cursor over the ascending {@code oldRows} of the indexed snapshot.
   *
   * @param newRows the row of each in the pass's snapshot, or {@link RowMapping#NO_ROW}
   * @param changedRowsByColumn the ascending old rows whose new row has another cell
   */
  public CellCursor openOldCursor(
      BitSet columnSet,
      Snapshot oldSnapshot,
      int[] oldRows,
      int[] newRows,
      List<int[]> changedRowsByColumn) {
    int[] slotRows = new int[oldRows.length];
    Arrays.setAll(slotRows, i -> newRows[i] == RowMapping.NO_ROW ? ~oldRows[i] : newRows[i]);
    int[] newEntries = tryFindEntries(slotRows);
    var cursor = new Cursor(columnSet, oldRows.length);
    return newEntries != null
            && tryLoadColumns(
                columnSet,
                column -> {
                  int[] entries =
                      selectOldEntries(
                          newEntries, oldRows, newRows, changedRowsByColumn.get(column.column));
                  return column.tryLoadCells(
                          entries, NEW_ENTRY, table.getSnapshot(), newRows, cursor)
                      && column.tryLoadCells(entries, OLD_ENTRY, oldSnapshot, oldRows, cursor);
                })
        ? cursor
        : CellCursor.openUncached(oldSnapshot, columnSet, oldRows);
  }

  private boolean tryLoadColumns(BitSet columnSet, Predicate<Column> loader) {
    Column[] cachedColumns = columns;
    return cachedColumns != null
        && columnSet.stream().allMatch(column -> loader.test(cachedColumns[column]));
  }

  private static int[] selectOldEntries(
      int[] newEntries, int[] oldRows, int[] newRows, int[] changedRows) {
    int[] entries = new int[oldRows.length];
    int nextChange = 0;
    for (int i = 0; i < entries.length; i++) {
      while (nextChange < changedRows.length && changedRows[nextChange] < oldRows[i]) {
        nextChange++;
      }
      boolean isChanged = nextChange < changedRows.length && changedRows[nextChange] == oldRows[i];
      entries[i] =
          newEntries[i] + (isChanged || newRows[i] == RowMapping.NO_ROW ? OLD_ENTRY : NEW_ENTRY);
    }
    return entries;
  }

  /** Returns the first entry of each row's slot, or null if the cache is full. */
  private synchronized int @Nullable [] tryFindEntries(int[] rows) {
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
    int[] entries = new int[rows.length];
    int index = 0;
    for (int i = 0; i < rows.length; i++) {
      index = findCeiling(firstRows, i > 0 && rows[i] < rows[i - 1] ? 0 : index, rows[i]);
      int slot =
          index < firstRows.length && firstRows[index] == rows[i]
              ? index
              : slotsByRow.computeIfAbsent(rows[i], _ -> firstRows.length + slotsByRow.size());
      entries[i] = ENTRIES_PER_SLOT * slot;
    }
    releaseBytes((long) BYTES_PER_SLOT * (rows.length - (slotsByRow.size() - oldSlotCount)));
    return entries;
  }

  /** Returns the first index from {@code start} on whose row is at least {@code row}. */
  private static int findCeiling(int[] rows, int start, int row) {
    int end = Math.min(rows.length, start + MAX_SCANNED_ROW_COUNT);
    for (int index = start; index < end; index++) {
      if (rows[index] >= row) {
        return index;
      }
    }
    int index = Arrays.binarySearch(rows, end, rows.length, row);
    return index < 0 ? ~index : index;
  }

  private synchronized int getEntryCount() {
    return ENTRIES_PER_SLOT * (firstRows.length + slotsByRow.size());
  }

  private synchronized boolean tryReserveBytes(long byteCount) {
    if (columns != null
        && reservedBytes + byteCount <= maxBytes
        && pool.tryReserveBytes(byteCount)) {
      reservedBytes += byteCount;
      return true;
    }
    columns = null;
    firstRows = IntArrays.EMPTY_ARRAY;
    slotsByRow.clear();
    slotsByRow.trim();
    releaseBytes(reservedBytes);
    return false;
  }

  @GuardedBy("this")
  private void releaseBytes(long byteCount) {
    reservedBytes -= byteCount;
    pool.releaseBytes(byteCount);
  }

  /** A loaded entry and its bytes never change, so cursors read them without the lock. */
  private final class Column {
    private static final int NOT_LOADED = 0;

    private final int column;

    /** Wire values, which start after the offset {@link #NOT_LOADED}. */
    @GuardedBy("this")
    private byte[] bytes = new byte[NOT_LOADED + 1];

    @GuardedBy("this")
    private int byteCount = NOT_LOADED + 1;

    @GuardedBy("this")
    private int[] offsetsByEntry = IntArrays.EMPTY_ARRAY;

    Column(int column) {
      this.column = column;
    }

    /**
     * Loads those of {@code entries} that are of {@code entryKind} from their {@code rows} in
     * {@code snapshot}, and passes the column to {@code cursor}. Returns false if the cache is
     * full.
     */
    synchronized boolean tryLoadCells(
        int[] entries, int entryKind, Snapshot snapshot, int[] rows, Cursor cursor) {
      int entryCount = getEntryCount();
      if (columns == null) {
        return false;
      }
      if (entryCount > offsetsByEntry.length) {
        int capacity = entryCount + entryCount / 4;
        if (!tryReserveBytes((long) Integer.BYTES * (capacity - offsetsByEntry.length))) {
          return false;
        }
        offsetsByEntry = Arrays.copyOf(offsetsByEntry, capacity);
      }
      int missingCount = 0;
      for (int entry : entries) {
        missingCount += isMissing(entry, entryKind) ? 1 : 0;
      }
      if (missingCount > 0) {
        int[] missingRows = new int[missingCount];
        int[] missingEntries = new int[missingCount];
        for (int i = 0, next = 0; next < missingCount; i++) {
          missingRows[next] = rows[i];
          missingEntries[next] = entries[i];
          next += isMissing(entries[i], entryKind) ? 1 : 0;
        }
        if (!tryReadCells(snapshot, RowOrder.sortRows(missingRows), missingEntries)) {
          return false;
        }
      }
      cursor.entries[column] = entries;
      cursor.offsetsByEntry[column] = offsetsByEntry;
      cursor.bytes[column] = bytes;
      return true;
    }

    @GuardedBy("this")
    private boolean isMissing(int entry, int entryKind) {
      return (offsetsByEntry[entry] | (entry % ENTRIES_PER_SLOT ^ entryKind)) == NOT_LOADED;
    }

    @GuardedBy("this")
    private boolean tryReadCells(Snapshot snapshot, RowOrder order, int[] entries) {
      var columnSet = new BitSet();
      columnSet.set(column);
      for (var cursor = new RowCursor(snapshot, columnSet, order.rows()); cursor.advanceRow(); ) {
        ByteSlice cell = cursor.getEncodedValue(column);
        if (cell.getLength() > bytes.length - byteCount) {
          long capacity = 2L * byteCount + cell.getLength();
          if (!tryReserveBytes(capacity - bytes.length)) {
            return false;
          }
          bytes = Arrays.copyOf(bytes, Math.toIntExact(capacity));
        }
        System.arraycopy(cell.array(), cell.start(), bytes, byteCount, cell.getLength());
        offsetsByEntry[entries[order.originalIndexes()[cursor.getIndex()]]] = byteCount;
        byteCount += cell.getLength();
      }
      return true;
    }
  }

  private static final class Cursor implements CellCursor {
    private static final int PREFETCHED_ROW_COUNT = 128;

    /** Keeps the compiler from removing loads whose only purpose is to fill the CPU cache. */
    @SuppressWarnings("UnusedVariable")
    private int prefetchedSum;

    private final int rowCount;
    private int index = -1;

    // By column.
    private final int[][] entries;
    private final int[][] offsetsByEntry;
    private final byte[][] bytes;

    Cursor(BitSet columnSet, int rowCount) {
      this.rowCount = rowCount;
      entries = new int[columnSet.length()][];
      offsetsByEntry = new int[columnSet.length()][];
      bytes = new byte[columnSet.length()][];
    }

    @Override
    public boolean advanceRow() {
      if (++index % PREFETCHED_ROW_COUNT == 0) {
        for (int column = 0; column < bytes.length; column++) {
          if (bytes[column] != null) {
            prefetchCells(entries[column], offsetsByEntry[column], bytes[column]);
          }
        }
      }
      return index < rowCount;
    }

    /** In this short loop, the cache misses of many cells overlap. */
    private void prefetchCells(int[] columnEntries, int[] offsets, byte[] cells) {
      int sum = 0;
      for (int i = index; i < Math.min(rowCount, index + PREFETCHED_ROW_COUNT); i++) {
        sum += cells[offsets[columnEntries[i]]];
      }
      prefetchedSum += sum;
    }

    @Override
    public void writeValue(int column, MessageWriter writer) {
      writer.copyValue(bytes[column], offsetsByEntry[column][entries[column][index]]);
    }
  }
}
