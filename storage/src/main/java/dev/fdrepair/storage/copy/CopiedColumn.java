package dev.fdrepair.storage.copy;

import dev.fdrepair.core.Value;
import dev.fdrepair.core.table.ColumnVector;
import dev.fdrepair.core.table.ValueDecoder;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A column whose scattered cells are read from the segment's {@link RowCopy}. */
public record CopiedColumn(ColumnVector original, RowCopy copy, int column)
    implements ColumnVector {
  /** The rows of a chunk are on the heap together. */
  private static final int MAX_CHUNK_ROW_COUNT = 256;

  /** Looking up rows this close to each other costs more than reading their cells. */
  private static final int MAX_ROWS_PER_DENSE_ROW = 16;

  @Override
  public int getDictionarySize() {
    return original.getDictionarySize();
  }

  @Override
  public long getMaxCellBytes() {
    return original.getMaxCellBytes();
  }

  @Override
  public int getCode(int row) {
    return original.getCode(row);
  }

  @Override
  public void readCodes(int firstRow, int rowCount, int[] codes) {
    original.readCodes(firstRow, rowCount, codes);
  }

  @Override
  public void gatherCodes(int[] rows, int rowCount, int[] codes) {
    original.gatherCodes(rows, rowCount, codes);
  }

  @Override
  public @Nullable Value decodeValue(int code) {
    return original.decodeValue(code);
  }

  @Override
  public ValueDecoder createDecoder() {
    return original.createDecoder();
  }

  @Override
  public @Nullable Value getValue(int row) {
    RowCopy.Row cached = copy.findCachedRow(row);
    return cached == null ? original.getValue(row) : cached.getValue(column);
  }

  @Override
  public boolean visitCells(int[] rows, int[] indexes, int rowCount, CellVisitor visitor) {
    if (rowCount > MAX_ROWS_PER_DENSE_ROW
        && rows[rowCount - 1] - rows[0] < (long) MAX_ROWS_PER_DENSE_ROW * rowCount) {
      return original.visitCells(rows, indexes, rowCount, visitor);
    }
    int remainingCount = 0;
    for (int start = 0; start < rowCount; start += MAX_CHUNK_ROW_COUNT) {
      int[] chunk =
          Arrays.copyOfRange(rows, start, Math.min(rowCount, start + MAX_CHUNK_ROW_COUNT));
      RowCopy.@Nullable Row[] copiedRows = copy.readSparseRows(chunk);
      for (int i = 0; i < chunk.length; i++) {
        RowCopy.Row row = copiedRows[i];
        if (row == null) {
          rows[remainingCount] = chunk[i];
          indexes[remainingCount++] = indexes[start + i];
        } else if (!visitCell(indexes[start + i], row.decodeCell(column), visitor)) {
          return false;
        }
      }
    }
    return remainingCount == 0 || original.visitCells(rows, indexes, remainingCount, visitor);
  }

  private static boolean visitCell(int index, byte @Nullable [] cell, CellVisitor visitor) {
    return cell == null
        ? visitor.visitCell(index, ByteArrays.EMPTY_ARRAY, 0, CellVisitor.NULL_LENGTH)
        : visitor.visitCell(index, cell, 0, cell.length);
  }
}
