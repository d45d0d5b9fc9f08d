package dev.fdrepair.client.table;

import dev.fdrepair.client.table.proto.RowChunk;
import dev.fdrepair.core.Value;
import java.util.AbstractList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.Objects;
import java.util.RandomAccess;
import org.jspecify.annotations.Nullable;

/**
 * A row whose cells are still in their page, which it keeps in memory. Each access copies a cell.
 */
public final class EncodedRow extends AbstractList<@Nullable Value> implements RandomAccess {
  private final ColumnCells[] columns;
  private final int row;

  private EncodedRow(ColumnCells[] columns, int row) {
    this.columns = columns;
    this.row = row;
  }

  /**
   * Returns the rows of {@code chunk}, which can have further columns after those of {@code
   * projection}.
   */
  static Iterable<Row> listRows(RowChunk chunk, Projection projection) {
    var columns = new ColumnCells[projection.columns().size()];
    Arrays.setAll(columns, column -> new ColumnCells(chunk.getColumns(column)));
    return () ->
        new Iterator<>() {
          private int row;

          @Override
          public boolean hasNext() {
            return row < chunk.getRowCount();
          }

          @Override
          public Row next() {
            return new Row(
                projection.names(),
                new EncodedRow(columns, Objects.checkIndex(row++, chunk.getRowCount())));
          }
        };
  }

  @Override
  public @Nullable Value get(int column) {
    return columns[column].copyValue(columns[column].getEntry(row));
  }

  @Override
  public int size() {
    return columns.length;
  }

  /** Returns {@link ColumnCells#NULL_LENGTH} for NULL. */
  public int getLength(int column) {
    return columns[column].getLength(columns[column].getEntry(row));
  }

  public int sumLengths() {
    int sum = 0;
    for (ColumnCells column : columns) {
      sum += Math.max(0, column.getLength(column.getEntry(row)));
    }
    return sum;
  }

  /**
   * Copies a cell, and returns whether {@code isSpecial} is false for each of its unsigned bytes.
   */
  public boolean copyPlainCell(int column, byte[] target, int targetOffset, boolean[] isSpecial) {
    ColumnCells cells = columns[column];
    byte[] bytes = cells.getBytes();
    int entry = cells.getEntry(row);
    int offset = cells.getOffset(entry);
    int length = cells.getLength(entry);
    boolean hasSpecialByte = false;
    for (int index = 0; index < length; index++) {
      byte value = bytes[offset + index];
      target[targetOffset + index] = value;
      hasSpecialByte |= isSpecial[Byte.toUnsignedInt(value)];
    }
    return !hasSpecialByte;
  }
}
