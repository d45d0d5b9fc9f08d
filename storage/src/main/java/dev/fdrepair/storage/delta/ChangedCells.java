package dev.fdrepair.storage.delta;

import com.google.common.base.Suppliers;
import dev.fdrepair.core.table.ColumnIndex;
import dev.fdrepair.core.table.ColumnVector;
import dev.fdrepair.storage.column.EncodedColumn;
import dev.fdrepair.storage.file.ReadBlocks;
import dev.fdrepair.storage.file.SectionReader;
import dev.fdrepair.storage.file.SectionSlice;
import dev.fdrepair.storage.index.HashIndex;
import dev.fdrepair.storage.segment.Segment;
import java.util.BitSet;
import java.util.function.IntPredicate;
import java.util.function.Supplier;

/** The cells of one column in one delta, indexed in ascending order of their rows. Immutable. */
public final class ChangedCells {
  private final int count;
  private final SectionSlice rows;
  private final EncodedColumn values;
  private final Supplier<ColumnIndex> index;

  ChangedCells(SectionReader input, int segmentRowCount) {
    count = input.readCount(segmentRowCount);
    rows = input.readSlice((long) count * Integer.BYTES);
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
    for (int cell = 0; cell < count; cell++) {
      segmentRows.set(getRow(cell, reads), isSet.test(cell));
    }
  }

  public int getCount() {
    return count;
  }

  EncodedColumn getValues() {
    return values;
  }

  /** Returns a cell's row, or for the index after the last cell a number above every row. */
  int getRow(int cell) {
    return getRow(cell, rows.getReads());
  }

  private int getRow(int cell, ReadBlocks reads) {
    return cell == count
        ? Integer.MAX_VALUE
        : rows.readInt((long) cell * Integer.BYTES, reads) & Segment.MAX_ROW_COUNT;
  }

  /** Returns the index of the cell of {@code row}, or -1. */
  int findCell(int row) {
    ReadBlocks reads = rows.getReads();
    int cell = findCeiling(row, 0, reads);
    return getRow(cell, reads) == row ? cell : -1;
  }

  /** Returns the first index from {@code start} on whose row is at least {@code row}. */
  int findCeiling(int row, int start) {
    return findCeiling(row, start, rows.getReads());
  }

  private int findCeiling(int row, int start, ReadBlocks reads) {
    int low = start;
    // Rows are distinct, which bounds the search for a nearby row.
    int high = Math.clamp((long) start + row - getRow(start, reads), start, count);
    while (low < high) {
      int middle = (low + high) >>> 1;
      if ((rows.readUnrecordedInt((long) middle * Integer.BYTES) & Segment.MAX_ROW_COUNT) < row) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    // The rows ascend, so the result is right if the two probes beside it were.
    rows.recordWord((long) Math.max(0, low - 1) * Integer.BYTES, reads);
    rows.recordWord((long) Math.min(low, count - 1) * Integer.BYTES, reads);
    return low;
  }
}
