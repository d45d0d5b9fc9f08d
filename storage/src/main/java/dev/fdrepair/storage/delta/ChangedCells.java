package dev.fdrepair.storage.delta;

import com.google.common.base.Suppliers;
import dev.fdrepair.core.table.ColumnIndex;
import dev.fdrepair.core.table.ColumnVector;
import dev.fdrepair.storage.column.EncodedColumn;
import dev.fdrepair.storage.file.ReadBlocks;
import dev.fdrepair.storage.file.SectionReader;
import dev.fdrepair.storage.index.HashIndex;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntPredicate;
import java.util.function.Supplier;

/** The cells of one column in one delta, indexed in ascending order of their rows. Immutable. */
public final class ChangedCells {
  /** The rows in one cache line. */
  private static final int FIRST_SEARCH_STEP = 16;

  /** Searching one row takes about as long as visiting this many cells. */
  private static final int CELLS_PER_SEARCH = 8;

  /** Searching one row takes about as long as decoding and merging the rows of this many cells. */
  private static final int CELLS_DECODED_PER_SEARCH = 16;

  /** The objects other than {@link #values}. */
  private static final int FIXED_HEAP_BYTES = 200;

  private final int count;
  private final float cellsPerRow;
  private final DeltaRows rows;
  private final EncodedColumn values;
  private final Supplier<ColumnIndex> index;

  ChangedCells(SectionReader input, int segmentRowCount) {
    rows = new DeltaRows(input, segmentRowCount);
    count = rows.getCount();
    cellsPerRow = (float) count / Math.max(1, segmentRowCount);

    values = new EncodedColumn(input, count);
    index = Suppliers.memoize(() -> HashIndex.buildInMemory(values, count));
  }

  /** Returns {@code column} with these cells in place of its own. */
  public ColumnVector applyTo(ColumnVector column) {
    return new OverlaidColumn(column, this);
  }

  /** Given the index of a column, returns that of {@link #applyTo(ColumnVector)}. */
  public ColumnIndex applyTo(ColumnIndex columnIndex) {
    return (hashes, hashCount, visitor) -> {
      columnIndex.visitCandidateRows(
          hashes,
          hashCount,
          (hashIndex, row) -> {
            if (findCell(row) < 0) {
              visitor.visitRow(hashIndex, row);
            }
          });
      index
          .get()
          .visitCandidateRows(
              hashes, hashCount, (hashIndex, cell) -> visitor.visitRow(hashIndex, getRow(cell)));
    };
  }

  /** Sets the bit of each cell's row to what {@code isSet} returns for the cell's index. */
  public void assignRows(BitSet segmentRows, IntPredicate isSet) {
    ReadBlocks reads = rows.getReads();
    // In descending order, so that the set grows only once.
    for (int cell = count - 1; cell >= 0; cell--) {
      segmentRows.set(getRow(cell, reads), isSet.test(cell));
    }
  }

  /** Like {@link #assignRows}, in less time if both sets have few elements. */
  public void assignSparseRows(BitSet segmentRows, BitSet setCells) {
    if (segmentRows.cardinality() > count / CELLS_PER_SEARCH) {
      assignRows(segmentRows, setCells::get);
      return;
    }
    for (int row = segmentRows.nextSetBit(0); row >= 0; row = segmentRows.nextSetBit(row + 1)) {
      if (findCell(row) >= 0) {
        segmentRows.clear(row);
      }
    }
    setCells.stream().forEach(cell -> segmentRows.set(getRow(cell)));
  }

  /** Returns the ascending rows of all cells. */
  public int[] listRows() {
    return rows.readRows(0, count);
  }

  /**
   * Returns {@link #findCell} of each of the first {@code rowCount} of the ascending {@code
   * segmentRows}.
   */
  int[] findCells(int[] segmentRows, int rowCount) {
    int[] cells = new int[rowCount];
    if (rowCount == 0) {
      return cells;
    }
    int start = findCeiling(segmentRows[0], 0);
    int end = findCeiling(segmentRows[rowCount - 1] + 1, start);
    if (end - start > CELLS_DECODED_PER_SEARCH * rowCount) {
      Arrays.setAll(cells, i -> findCell(segmentRows[i]));
      return cells;
    }
    int[] cellRows = rows.readRows(start, end);
    int index = 0;
    // The processor could not predict a branch on the order of two rows.
    for (int cell = 0; cell < cellRows.length && index < rowCount; ) {
      int difference = segmentRows[index] - cellRows[cell];
      int isAfter = -difference >>> (Integer.SIZE - 1);
      cells[index] = (start + cell) | (difference >> (Integer.SIZE - 1));
      cell += isAfter;
      index += 1 - isAfter;
    }
    Arrays.fill(cells, index, rowCount, -1);
    return cells;
  }

  int estimateHeapBytes() {
    return FIXED_HEAP_BYTES + values.estimateHeapBytes();
  }

  public int getCount() {
    return count;
  }

  /** Returns the cells, by their index. */
  public EncodedColumn getValues() {
    return values;
  }

  /** Returns a cell's row, or for the index after the last cell a number above every row. */
  int getRow(int cell) {
    return getRow(cell, rows.getReads());
  }

  private int getRow(int cell, ReadBlocks reads) {
    if (cell == count) {
      return Integer.MAX_VALUE;
    }
    int row = rows.getUnrecordedRow(cell);
    rows.recordRead(cell, reads);
    return row;
  }

  /** Returns the index of the cell of {@code row}, or -1. */
  public int findCell(int row) {
    ReadBlocks reads = rows.getReads();
    // Changes are usually spread evenly, so an exponential search from the interpolated index
    // touches few cache lines.
    int low = Math.min(count, (int) (row * cellsPerRow));
    int high = low;
    for (int step = FIRST_SEARCH_STEP;
        low > 0 && rows.getUnrecordedRow(low - 1) >= row;
        step *= 2) {
      high = low - 1;
      low = Math.max(0, low - step);
    }
    for (int step = FIRST_SEARCH_STEP;
        high < count && rows.getUnrecordedRow(high) < row;
        step *= 2) {
      low = high + 1;
      high = Math.min(count, high + step);
    }
    int cell = searchCells(row, low, high, reads);
    return getRow(cell, reads) == row ? cell : -1;
  }

  /**
   * Returns the first index from {@code start} on whose row is at least {@code row}. Its time is
   * logarithmic in the distance from {@code start}.
   */
  int findCeiling(int row, int start) {
    int low = start;
    int high = start;
    for (int step = 1; high < count && rows.getUnrecordedRow(high) < row; step *= 2) {
      low = high + 1;
      high += step;
    }
    return searchCells(row, low, Math.min(high, count), rows.getReads());
  }

  /**
   * Returns the first index whose row is at least {@code row}, which is within the given bounds.
   */
  private int searchCells(int row, int minCell, int maxCell, ReadBlocks reads) {
    int low = minCell;
    int high = maxCell;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (rows.getUnrecordedRow(middle) < row) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    // The rows ascend, so the result is right if the two probes beside it were.
    rows.recordRead(Math.max(0, low - 1), reads);
    rows.recordRead(Math.min(low, count - 1), reads);
    return low;
  }
}
