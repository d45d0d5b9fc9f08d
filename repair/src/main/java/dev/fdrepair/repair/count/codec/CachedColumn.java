package dev.fdrepair.repair.count.codec;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.fdrepair.core.table.CellHasher;
import dev.fdrepair.repair.table.RowCursor;
import dev.fdrepair.repair.table.RowOrder;
import dev.fdrepair.repair.table.Snapshot;
import dev.fdrepair.repair.wire.ByteSlice;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One column of a {@link CellCache}. It stores a cell as its hash and its wire value. Most equal
 * cells share their bytes, so that those of a column with few values stay in the CPU cache. Stored
 * bytes never change, so cursors read them without the lock. Thread-safe.
 */
final class CachedColumn {
  private static final VarHandle HASHES =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());

  private static final int NOT_LOADED = 0;
  private static final int MIN_GROWTH_BYTES = 1 << 10;
  private static final int MAX_RECENT_CELL_COUNT = 1 << 12;

  /** A short cell and its hash take 16 bytes, so that few of them compete for an element. */
  private static final int BYTES_PER_RECENT_CELL = 4;

  private static final int FIELDS_PER_CHANGE = 3;
  private static final int CHANGES_PER_RESERVATION = 64;

  private final CellCache cache;
  private final int column;
  private final CellHasher hasher;

  @GuardedBy("this")
  private byte[] bytes = ByteArrays.EMPTY_ARRAY;

  @GuardedBy("this")
  private int byteCount;

  /** By the low bits of a hash, its high half above the offset of the last cell that had it. */
  @GuardedBy("this")
  private long[] recentCells = new long[1];

  /** For each slot, the offset of its wire value in the pass's snapshot, or {@link #NOT_LOADED}. */
  @GuardedBy("this")
  private int[] newOffsets = IntArrays.EMPTY_ARRAY;

  /** The same for the indexed snapshot, or null if the column has no change. */
  @GuardedBy("this")
  private int @Nullable [] oldOffsets;

  /** The row and both offsets of each change whose slot has not been looked up yet. */
  @GuardedBy("this")
  private IntArrayList unplacedChanges = new IntArrayList();

  /** The cells of a cursor's rows, each at the offset of its wire value. */
  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  record Cells(byte[] bytes, int[] offsets) {}

  CachedColumn(CellCache cache, int column, CellHasher hasher) {
    this.cache = cache;
    this.column = column;
    this.hasher = hasher;
  }

  /** Returns the hash of the cell whose wire value starts at {@code offset}. */
  static long readHash(byte[] bytes, int offset) {
    return (long) HASHES.get(bytes, offset - Long.BYTES);
  }

  /** See {@link CellCache#addChange}. */
  synchronized void addChange(int row, ByteSlice oldCell, ByteSlice newCell) {
    if (unplacedChanges.size() % (FIELDS_PER_CHANGE * CHANGES_PER_RESERVATION) != 0
        || cache.tryReserveBytes(
            (long) Integer.BYTES * FIELDS_PER_CHANGE * CHANGES_PER_RESERVATION)) {
      unplacedChanges.add(row);
      unplacedChanges.add(storeCell(oldCell));
      unplacedChanges.add(storeCell(newCell));
    }
  }

  /**
   * Returns the cells of {@code slots}, or null if the cache is full.
   *
   * @param rows for each slot, its row in the pass's snapshot, or the complement of a deleted row
   *     of {@code oldSnapshot}
   * @param oldSnapshot null to get the cells of the pass's snapshot
   */
  synchronized @Nullable Cells findCells(int[] slots, int[] rows, @Nullable Snapshot oldSnapshot) {
    if (!tryPlaceChanges()) {
      return null;
    }
    int[] offsetsBySlot = oldSnapshot == null || oldOffsets == null ? newOffsets : oldOffsets;
    int[] offsets = new int[slots.length];
    int missingCount = gatherOffsets(offsetsBySlot, slots, offsets);
    if (missingCount > 0) {
      loadCells(slots, rows, offsets, missingCount, cache.getSnapshot(), 0);
      if (oldSnapshot != null) {
        loadCells(slots, rows, offsets, missingCount, oldSnapshot, ~0);
      }
      missingCount = gatherOffsets(offsetsBySlot, slots, offsets);
    }
    return missingCount > 0 ? null : new Cells(bytes, offsets);
  }

  /** Returns the number of slots that are not loaded. */
  private static int gatherOffsets(int[] offsetsBySlot, int[] slots, int[] output) {
    int missingCount = 0;
    for (int i = 0; i < slots.length; i++) {
      output[i] = offsetsBySlot[slots[i]];
      missingCount += output[i] == NOT_LOADED ? 1 : 0;
    }
    return missingCount;
  }

  /** Also extends the offsets to all slots. */
  @GuardedBy("this")
  private boolean tryPlaceChanges() {
    int[] rows = new int[unplacedChanges.size() / FIELDS_PER_CHANGE];
    for (int change = 0; change < rows.length; change++) {
      rows[change] = unplacedChanges.getInt(FIELDS_PER_CHANGE * change);
    }
    int[] slots = cache.tryFindSlots(rows);
    int slotCount = cache.getSlotCount();
    int capacity = slotCount > newOffsets.length ? slotCount + slotCount / 8 : newOffsets.length;
    int arrayCount = oldOffsets == null && rows.length == 0 ? 1 : 2;
    // Even without growth, this fails if another thread has emptied the cache and its slots.
    if (slots == null
        || !cache.tryReserveBytes(
            (long) Integer.BYTES * arrayCount * (capacity - newOffsets.length))) {
      return false;
    }
    newOffsets = IntArrays.ensureCapacity(newOffsets, capacity);
    if (arrayCount == 2) {
      oldOffsets =
          IntArrays.ensureCapacity(
              Objects.requireNonNullElse(oldOffsets, IntArrays.EMPTY_ARRAY), capacity);
      for (int change = 0; change < slots.length; change++) {
        oldOffsets[slots[change]] = unplacedChanges.getInt(FIELDS_PER_CHANGE * change + 1);
        newOffsets[slots[change]] = unplacedChanges.getInt(FIELDS_PER_CHANGE * change + 2);
      }
      unplacedChanges = new IntArrayList();
    }
    return true;
  }

  /**
   * Loads from {@code snapshot} the slots whose element of {@code found} is {@link #NOT_LOADED},
   * and whose row is not negative after an exclusive or with {@code rowMask}. It stops if the cache
   * is full.
   */
  @GuardedBy("this")
  private void loadCells(
      int[] slots, int[] rows, int[] found, int missingCount, Snapshot snapshot, int rowMask) {
    int[] missingRows = new int[missingCount + 1];
    int[] missingSlots = new int[missingCount + 1];
    int count = 0;
    for (int i = 0; i < slots.length; i++) {
      missingRows[count] = rows[i] ^ rowMask;
      missingSlots[count] = slots[i];
      count += (found[i] == NOT_LOADED ? 1 : 0) & (~missingRows[count] >>> (Integer.SIZE - 1));
    }
    RowOrder order = RowOrder.sortRows(Arrays.copyOf(missingRows, count));
    var columns = new BitSet();
    columns.set(column);
    for (var cursor = new RowCursor(snapshot, columns, order.rows()); cursor.advanceRow(); ) {
      int offset = storeCell(cursor.getEncodedValue(column));
      if (offset == NOT_LOADED) {
        return;
      }
      int slot = missingSlots[order.originalIndexes()[cursor.getIndex()]];
      newOffsets[slot] = offset;
      if (oldOffsets != null) {
        oldOffsets[slot] = offset;
      }
    }
  }

  /** Returns the offset of the wire value, or {@link #NOT_LOADED} if the cache is full. */
  @GuardedBy("this")
  private int storeCell(ByteSlice cell) {
    long hash = CellCursor.hashEncodedValue(cell, hasher);
    int length = cell.getLength();
    long recentCell = recentCells[(int) hash & (recentCells.length - 1)];
    int offset = (int) recentCell;
    // A wire value is no prefix of another.
    if ((recentCell ^ hash) >>> Integer.SIZE == 0
        && offset != NOT_LOADED
        && length <= byteCount - offset
        && Arrays.equals(bytes, offset, offset + length, cell.array(), cell.start(), cell.end())) {
      return offset;
    }
    if (Long.BYTES + length > bytes.length - byteCount && !tryGrowBy(Long.BYTES + length)) {
      return NOT_LOADED;
    }
    HASHES.set(bytes, byteCount, hash);
    offset = byteCount + Long.BYTES;
    System.arraycopy(cell.array(), cell.start(), bytes, offset, length);
    byteCount = offset + length;
    recentCells[(int) hash & (recentCells.length - 1)] = (hash & (-1L << Integer.SIZE)) | offset;
    return offset;
  }

  @GuardedBy("this")
  private boolean tryGrowBy(int addedBytes) {
    long capacity = (long) byteCount + addedBytes + Math.max(MIN_GROWTH_BYTES, byteCount / 2);
    int recentCellCount =
        Integer.highestOneBit(
            Math.clamp(capacity / BYTES_PER_RECENT_CELL, 1, MAX_RECENT_CELL_COUNT));
    if (!cache.tryReserveBytes(
        capacity - bytes.length + (long) Long.BYTES * (recentCellCount - recentCells.length))) {
      return false;
    }
    bytes = Arrays.copyOf(bytes, Math.toIntExact(capacity));
    if (recentCellCount != recentCells.length) {
      recentCells = new long[recentCellCount];
    }
    return true;
  }
}
