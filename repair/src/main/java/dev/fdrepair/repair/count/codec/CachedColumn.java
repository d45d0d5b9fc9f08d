package dev.fdrepair.repair.count.codec;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.fdrepair.core.table.CellHasher;
import dev.fdrepair.repair.table.RowCursor;
import dev.fdrepair.repair.table.RowOrder;
import dev.fdrepair.repair.table.Snapshot;
import dev.fdrepair.repair.wire.ByteSlice;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * One column of a {@link CellCache}. It stores a cell as its hash and its wire value. The indexed
 * cell of a changed row directly follows the new one. Stored bytes never change, so cursors read
 * them without the lock. Thread-safe.
 */
final class CachedColumn {
  private static final VarHandle HASHES =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());

  private static final int NOT_LOADED = 0;
  private static final int CHANGED_FLAG = 1;
  private static final int MIN_GROWTH_BYTES = 1 << 10;

  private final CellCache cache;
  private final int column;
  private final CellHasher hasher;

  @GuardedBy("this")
  private byte[] bytes = new byte[1];

  @GuardedBy("this")
  private int byteCount;

  /** For each slot, {@link #NOT_LOADED} or the offset of its wire value above the changed flag. */
  @GuardedBy("this")
  private int[] locations = IntArrays.EMPTY_ARRAY;

  /**
   * The row and the location of each change whose slot has not been looked up yet. The list is
   * short-lived and has no reservation.
   */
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
    if (tryEnsureCapacity(2L * Long.BYTES + oldCell.getLength() + newCell.getLength())) {
      unplacedChanges.add(row);
      unplacedChanges.add(appendCell(newCell) << 1 | CHANGED_FLAG);
      var _ = appendCell(oldCell);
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
    int[] offsets = new int[slots.length];
    int missingCount = gatherLocations(slots, offsets);
    if (missingCount > 0) {
      if (!tryLoadCells(slots, rows, offsets, missingCount, cache.getSnapshot(), 0)
          || (oldSnapshot != null
              && !tryLoadCells(slots, rows, offsets, missingCount, oldSnapshot, ~0))) {
        return null;
      }
      var _ = gatherLocations(slots, offsets);
    }
    int changedMask = oldSnapshot == null ? 0 : CHANGED_FLAG;
    // In this short loop, the cache misses of many cells overlap.
    for (int i = 0; i < offsets.length; i++) {
      int offset = offsets[i] >>> 1;
      offsets[i] = offset + (offsets[i] & changedMask) * (getLength(bytes, offset) + Long.BYTES);
    }
    return new Cells(bytes, offsets);
  }

  private static int getLength(byte[] cells, int offset) {
    return cells[offset] >= 0
        ? Math.max(1, cells[offset])
        : new ByteSlice(cells, offset, cells.length).openReader().readEncodedValue().getLength();
  }

  /** Returns the number of slots that are not loaded. */
  @GuardedBy("this")
  private int gatherLocations(int[] slots, int[] output) {
    int missingCount = 0;
    for (int i = 0; i < slots.length; i++) {
      output[i] = locations[slots[i]];
      missingCount += output[i] == NOT_LOADED ? 1 : 0;
    }
    return missingCount;
  }

  /** Also extends {@link #locations} to all slots. */
  @GuardedBy("this")
  private boolean tryPlaceChanges() {
    int[] rows = new int[unplacedChanges.size() / 2];
    for (int change = 0; change < rows.length; change++) {
      rows[change] = unplacedChanges.getInt(2 * change);
    }
    int[] slots = cache.tryFindSlots(rows);
    if (slots == null) {
      return false;
    }
    int slotCount = cache.getSlotCount();
    int capacity = slotCount > locations.length ? slotCount + slotCount / 8 : locations.length;
    // Even without growth, this fails if another thread has emptied the cache and its slots.
    if (!cache.tryReserveBytes((long) Integer.BYTES * (capacity - locations.length))) {
      return false;
    }
    locations = IntArrays.ensureCapacity(locations, capacity);
    for (int change = 0; change < slots.length; change++) {
      locations[slots[change]] = unplacedChanges.getInt(2 * change + 1);
    }
    unplacedChanges = new IntArrayList();
    return true;
  }

  /**
   * Loads from {@code snapshot} the slots whose element of {@code found} is {@link #NOT_LOADED},
   * and whose row is not negative after an exclusive or with {@code rowMask}.
   */
  @GuardedBy("this")
  private boolean tryLoadCells(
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
      ByteSlice cell = cursor.getEncodedValue(column);
      if (!tryEnsureCapacity((long) Long.BYTES + cell.getLength())) {
        return false;
      }
      locations[missingSlots[order.originalIndexes()[cursor.getIndex()]]] = appendCell(cell) << 1;
    }
    return true;
  }

  @GuardedBy("this")
  private boolean tryEnsureCapacity(long addedBytes) {
    if (addedBytes <= bytes.length - byteCount) {
      return true;
    }
    long capacity = byteCount + addedBytes + Math.max(MIN_GROWTH_BYTES, byteCount / 2);
    if (!cache.tryReserveBytes(capacity - bytes.length)) {
      return false;
    }
    bytes = Arrays.copyOf(bytes, Math.toIntExact(capacity));
    return true;
  }

  /** Returns the offset of the wire value. */
  @GuardedBy("this")
  private int appendCell(ByteSlice cell) {
    HASHES.set(bytes, byteCount, CellCursor.hashEncodedValue(cell, hasher));
    int offset = byteCount + Long.BYTES;
    System.arraycopy(cell.array(), cell.start(), bytes, offset, cell.getLength());
    byteCount = offset + cell.getLength();
    return offset;
  }
}
