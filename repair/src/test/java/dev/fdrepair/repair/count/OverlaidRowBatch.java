package dev.fdrepair.repair.count;

import dev.fdrepair.core.Value;
import dev.fdrepair.core.table.ColumnIndex;
import dev.fdrepair.core.table.ColumnVector;
import dev.fdrepair.core.table.RowBatch;
import dev.fdrepair.core.table.RowHistory;
import dev.fdrepair.core.table.ValueDecoder;
import dev.fdrepair.testkit.local.HeapRowBatch;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * A batch with the features of stored ones: overlaid cells, each with a dictionary entry of its
 * own, and an index of every second column that also reports wrong rows.
 */
public record OverlaidRowBatch(RowBatch getBase, RowBatch current, List<BitSet> overlaidRows)
    implements RowBatch {
  /**
   * Overlays {@code base} with the cells in which {@code current} differs, and with some equal
   * ones.
   */
  public static OverlaidRowBatch of(RowBatch base, RowBatch current, int columnCount) {
    List<BitSet> overlaidRows = Stream.generate(BitSet::new).limit(columnCount).toList();
    for (int column = 0; column < columnCount; column++) {
      for (int row = 0; row < base.getRowCount(); row++) {
        overlaidRows
            .get(column)
            .set(
                row,
                row % 97 == column
                    || !Objects.equals(
                        base.getColumn(column).getValue(row),
                        current.getColumn(column).getValue(row)));
      }
    }
    return new OverlaidRowBatch(base, current, overlaidRows);
  }

  @Override
  public int getRowCount() {
    return current.getRowCount();
  }

  @Override
  public BitSet getDeletedRows() {
    return current.getDeletedRows();
  }

  @Override
  public RowHistory getHistory(int row) {
    return current.getHistory(row);
  }

  @Override
  public BitSet getOverlaidRows(int column) {
    return (BitSet) overlaidRows.get(column).clone();
  }

  @Override
  public ColumnVector getColumn(int column) {
    return new OverlaidColumn(
        getBase.getColumn(column),
        current.getColumn(column),
        overlaidRows.get(column).stream().toArray());
  }

  @Override
  public ColumnIndex findIndex(int column) {
    return column % 2 == 1
        ? null
        : (hashes, hashCount, visitor) -> {
          for (int row = 0; row < getRowCount(); row++) {
            Value cell = current.getColumn(column).getValue(row);
            for (int i = 0; cell != null && i < hashCount; i++) {
              if ((byte) ColumnIndex.hashValue(cell) == (byte) hashes[i]) {
                visitor.visitRow(i, row);
              }
            }
          }
        };
  }

  private record OverlaidColumn(ColumnVector base, ColumnVector current, int[] rows)
      implements ColumnVector {
    @Override
    public int getDictionarySize() {
      return base.getDictionarySize() + rows.length;
    }

    @Override
    public int getCode(int row) {
      int index = Arrays.binarySearch(rows, row);
      if (index < 0) {
        return base.getCode(row);
      }
      return current.getCode(row) == NULL_CODE ? NULL_CODE : base.getDictionarySize() + index;
    }

    @Override
    public void readCodes(int firstRow, int rowCount, int[] codes) {
      for (int i = 0; i < rowCount; i++) {
        codes[i] = getCode(firstRow + i);
      }
    }

    @Override
    public Value decodeValue(int code) {
      return code < base.getDictionarySize()
          ? base.decodeValue(code)
          : current.getValue(rows[code - base.getDictionarySize()]);
    }

    @Override
    public ValueDecoder createDecoder() {
      return new HeapRowBatch.SingleValueDecoder(this);
    }
  }
}
