package dev.fdrepair.core.table;

import com.google.common.base.Equivalence;
import dev.fdrepair.core.Value;
import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * An immutable, dictionary-coded run of rows that any thread may read. A snapshot is a list of
 * batches in which every primary key has at most one row that is not deleted.
 */
public interface RowBatch {
  /** Returns the number of rows, including the deleted ones. */
  int getRowCount();

  /** Returns the rows that are not part of the snapshot. The caller must not modify the set. */
  BitSet getDeletedRows();

  ColumnVector getColumn(int column);

  default @Nullable Value getValue(int row, int column) {
    return getColumn(column).getValue(row);
  }

  /**
   * Returns, for each i, the cell of {@code rows[i]} in {@code columns[i]}. That is several times
   * as fast as single reads, because the cache misses of the cells overlap.
   */
  default @Nullable Value[] getValues(int[] rows, int[] columns) {
    var values = new @Nullable Value[rows.length];
    for (int i = 0; i < rows.length; i++) {
      values[i] = getValue(rows[i], columns[i]);
    }
    return values;
  }

  /**
   * Returns, ascending, a superset of the live rows whose {@linkplain
   * dev.fdrepair.core.Hashes#PRIMARY_KEY_HASHER primary key hash} is at most the unsigned {@code
   * maxKeyHash}.
   */
  default int[] findRowsByKeyHash(long maxKeyHash) {
    return IntStream.range(0, getRowCount()).toArray();
  }

  /**
   * Returns the rows as they were encoded, without deletions and later changes. It is the same
   * object in every snapshot that has it, and its codes, whose values are distinct, have the same
   * values in this batch.
   */
  default RowBatch getBase() {
    return this;
  }

  /** Returns equal objects for batches whose bases have the same encoding, such as one file. */
  default Object getBaseId() {
    return Equivalence.identity().wrap(getBase());
  }

  /**
   * Returns the same rows, read through the open files that {@code other}, which has the same base,
   * has in common with them. Whoever verifies the reads of {@code other} then verifies those too.
   */
  default RowBatch withMappingsOf(RowBatch other) {
    return this;
  }

  /** Returns a new set of the rows whose cell may differ from that of {@link #getBase}. */
  default BitSet getOverlaidRows(int column) {
    return new BitSet();
  }

  /**
   * Returns the ascending rows, deleted ones too, whose cell may differ from that of {@code other},
   * which has the same base.
   */
  default int[] findDifferingRows(RowBatch other, int column) {
    BitSet rows = getOverlaidRows(column);
    rows.or(other.getOverlaidRows(column));
    return rows.stream().toArray();
  }

  /**
   * Returns the sum of the hashes of all cells in {@code column}, deleted ones too, less that of
   * {@code other}, which has the same base. It is a check on {@link #findDifferingRows}, and so
   * must not use that.
   */
  default long computeHashDifference(RowBatch other, int column, CellHasher hasher) {
    int[] rows = IntStream.range(0, getRowCount()).toArray();
    return hasher.sumHashes(getColumn(column), rows)
        - hasher.sumHashes(other.getColumn(column), rows);
  }

  /** Returns the stored hashes of the rows, or null if there are none or a cell is overlaid. */
  default @Nullable RowHashes getRowHashes() {
    return null;
  }

  /**
   * Returns the index of {@code column}, or null if it has none yet. The batches of one snapshot
   * can differ in this, and no result may depend on it.
   */
  default @Nullable ColumnIndex findIndex(int column) {
    return null;
  }

  default RowHistory getHistory(int row) {
    return RowHistory.LOADED;
  }

  /** Like {@link #getValues}, for the histories of {@code rows}. */
  default RowHistory[] getHistories(int[] rows) {
    return Arrays.stream(rows).mapToObj(this::getHistory).toArray(RowHistory[]::new);
  }

  /**
   * Returns the rows, deleted ones too, whose history has {@code feature}. The caller must not
   * modify the set.
   */
  default BitSet findRowsWithHistory(RowHistory.Feature feature) {
    var rows = new BitSet();
    for (int row = 0; row < getRowCount(); row++) {
      RowHistory history = getHistory(row);
      if (!history.cellsByColumn().isEmpty() && history.hasFeature(feature)) {
        rows.set(row);
      }
    }
    return rows;
  }

  /** Returns the logical time at which a client wrote this cell's value, or 0 if none did. */
  default long getEditTimeMillis(int row, int column) {
    CellHistory cell = getHistory(row).getCell(column);
    return switch (cell.getOrigin()) {
      case INSERT, EDIT, SPREAD_EDIT -> cell.getWriteTime();
      case LOAD, REWRITE -> 0;
    };
  }
}
