package dev.fdrepair.repair.table;

import dev.fdrepair.core.Hashes;
import dev.fdrepair.core.table.RowBatch;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Optional;

/**
 * Pairs the live rows of an old snapshot with those of a new one: by row number if both have the
 * row's base batch, and otherwise by primary key hash. A hash collision pairs unrelated rows, which
 * then merely look changed. Immutable.
 */
public final class RowMapping {
  public static final int NO_ROW = -1;
  public static final int NO_BATCH = -1;

  private final Snapshot oldSnapshot;
  private final Snapshot newSnapshot;
  private final int[] newBatchIndexes;

  /** The live rows that are not live under the same row number in the other snapshot. */
  private final BitSet displacedOldRows = new BitSet();

  /** The same rows, for a merge that does not miss the cache. */
  private int[] displacedOldRowList = {};

  private final BitSet displacedNewRows = new BitSet();
  private final Int2IntOpenHashMap newRowsByMovedRow = new Int2IntOpenHashMap();

  private RowMapping(Snapshot oldSnapshot, Snapshot newSnapshot) {
    this.oldSnapshot = oldSnapshot;
    this.newSnapshot = newSnapshot;
    newBatchIndexes = new int[oldSnapshot.getBatchCount()];
    newRowsByMovedRow.defaultReturnValue(NO_ROW);
  }

  /** Returns nothing if a snapshot has over {@code maxJoinedRowCount} rows to pair by key. */
  public static Optional<RowMapping> mapRows(
      Snapshot oldSnapshot, Snapshot newSnapshot, List<Integer> keyColumns, int maxJoinedRowCount) {
    var mapping = new RowMapping(oldSnapshot, newSnapshot);
    mapping.pairBatches();
    if (Math.max(mapping.displacedOldRows.cardinality(), mapping.displacedNewRows.cardinality())
        > maxJoinedRowCount) {
      return Optional.empty();
    }
    mapping.joinDisplacedRows(keyColumns);
    return Optional.of(mapping);
  }

  /** Returns the new row of a live old row, or {@link #NO_ROW} if it has been deleted. */
  public int findNewRow(int oldRow) {
    if (displacedOldRows.get(oldRow)) {
      return newRowsByMovedRow.get(oldRow);
    }
    int batchIndex = oldSnapshot.findBatchIndex(oldRow);
    return oldRow
        - oldSnapshot.getFirstRow(batchIndex)
        + newSnapshot.getFirstRow(newBatchIndexes[batchIndex]);
  }

  /** Returns {@link #findNewRow} of each of the ascending {@code oldRows}. */
  public int[] findNewRows(int[] oldRows) {
    int[] newRows = new int[oldRows.length];
    int nextDisplaced = 0;
    for (int index = 0; index < oldRows.length; ) {
      int batchIndex = oldSnapshot.findBatchIndex(oldRows[index]);
      int endRow = oldSnapshot.getFirstRow(batchIndex + 1);
      int shift =
          newBatchIndexes[batchIndex] == NO_BATCH
              ? 0
              : newSnapshot.getFirstRow(newBatchIndexes[batchIndex])
                  - oldSnapshot.getFirstRow(batchIndex);
      for (; index < oldRows.length && oldRows[index] < endRow; index++) {
        int row = oldRows[index];
        while (nextDisplaced < displacedOldRowList.length
            && displacedOldRowList[nextDisplaced] < row) {
          nextDisplaced++;
        }
        boolean isDisplaced =
            nextDisplaced < displacedOldRowList.length && displacedOldRowList[nextDisplaced] == row;
        newRows[index] = isDisplaced ? newRowsByMovedRow.get(row) : row + shift;
      }
    }
    return newRows;
  }

  /** Returns the new batch that has the base of an old one, or {@link #NO_BATCH}. */
  public int findNewBatchIndex(int oldBatchIndex) {
    return newBatchIndexes[oldBatchIndex];
  }

  /** Returns, ascending, the old rows that were paired by key. */
  public int[] listMovedRows() {
    return displacedOldRows.stream().filter(newRowsByMovedRow::containsKey).toArray();
  }

  /** Returns, ascending, the old rows that have no new row. */
  public int[] listDeletedRows() {
    return displacedOldRows.stream().filter(row -> !newRowsByMovedRow.containsKey(row)).toArray();
  }

  /** Returns, ascending, the new rows that have no old row. */
  public int[] listInsertedRows() {
    var rows = (BitSet) displacedNewRows.clone();
    newRowsByMovedRow.values().forEach(rows::clear);
    return rows.stream().toArray();
  }

  private void pairBatches() {
    var indexesByBase = new HashMap<Object, Integer>();
    for (int i = 0; i < newSnapshot.getBatchCount(); i++) {
      indexesByBase.put(newSnapshot.getBatch(i).getBaseId(), i);
    }
    int[] oldBatchIndexes = new int[newSnapshot.getBatchCount()];
    Arrays.fill(oldBatchIndexes, NO_BATCH);
    for (int i = 0; i < oldSnapshot.getBatchCount(); i++) {
      Integer newIndex = indexesByBase.remove(oldSnapshot.getBatch(i).getBaseId());
      newBatchIndexes[i] = newIndex == null ? NO_BATCH : newIndex;
      if (newIndex != null) {
        oldBatchIndexes[newIndex] = i;
      }
    }
    findDisplacedRows(oldSnapshot, newSnapshot, newBatchIndexes, displacedOldRows);
    findDisplacedRows(newSnapshot, oldSnapshot, oldBatchIndexes, displacedNewRows);
  }

  private static void findDisplacedRows(
      Snapshot snapshot, Snapshot other, int[] otherBatchIndexes, BitSet displacedRows) {
    for (int i = 0; i < snapshot.getBatchCount(); i++) {
      RowBatch batch = snapshot.getBatch(i);
      var rows = new BitSet();
      if (otherBatchIndexes[i] == NO_BATCH) {
        rows.set(0, batch.getRowCount());
      } else {
        rows.or(other.getBatch(otherBatchIndexes[i]).getDeletedRows());
      }
      rows.andNot(batch.getDeletedRows());
      int firstRow = snapshot.getFirstRow(i);
      rows.stream().forEach(row -> displacedRows.set(firstRow + row));
    }
  }

  private void joinDisplacedRows(List<Integer> keyColumns) {
    int[] oldRows = displacedOldRows.stream().toArray();
    displacedOldRowList = oldRows;
    int[] newRows = displacedNewRows.stream().toArray();
    long[] oldHashes = hashKeys(oldSnapshot, keyColumns, oldRows);
    long[] newHashes = hashKeys(newSnapshot, keyColumns, newRows);
    var newRowsByHash = new Long2IntOpenHashMap(newHashes, newRows);
    newRowsByHash.defaultReturnValue(NO_ROW);
    for (int i = 0; i < oldRows.length; i++) {
      int newRow = newRowsByHash.remove(oldHashes[i]);
      if (newRow != NO_ROW) {
        newRowsByMovedRow.put(oldRows[i], newRow);
      }
    }
  }

  private static long[] hashKeys(Snapshot snapshot, List<Integer> keyColumns, int[] rows) {
    var columns = new BitSet();
    keyColumns.forEach(columns::set);
    long[] hashes = new long[rows.length];
    for (var cursor = new RowCursor(snapshot, columns, rows); cursor.advanceRow(); ) {
      for (int column : keyColumns) {
        hashes[cursor.getIndex()] =
            Hashes.combineHashes(
                hashes[cursor.getIndex()], cursor.getEncodedValue(column).hashBytes());
      }
    }
    return hashes;
  }
}
