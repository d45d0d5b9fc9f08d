package dev.fdrepair.repair.table;

import dev.fdrepair.core.Value;
import dev.fdrepair.core.table.ColumnVector;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Reads some columns of many scattered snapshot rows. A single cell costs several dependent cache
 * misses; this reader decodes one column of a chunk of rows at a time, so that the misses overlap.
 * It belongs to one thread.
 */
public final class BulkRowReader {
  private static final int MAX_CHUNK_SIZE = 128;

  private final Snapshot snapshot;
  private final int[] columns;
  private final int[] positionsByColumn;
  private final int[] batchRows = new int[MAX_CHUNK_SIZE];
  private final int[] codes = new int[MAX_CHUNK_SIZE];

  public BulkRowReader(Snapshot snapshot, BitSet columnSet) {
    this.snapshot = snapshot;
    columns = columnSet.stream().toArray();
    positionsByColumn = new int[columnSet.length()];
    Arrays.setAll(positionsByColumn, column -> Arrays.binarySearch(columns, column));
  }

  /**
   * Calls {@code visitor} with each item and the snapshot cells of its row, in order of the rows.
   * The cells stay valid, and have only this reader's columns.
   */
  public <T> void visitRows(
      List<T> items, ToIntFunction<T> rowOfItem, BiConsumer<T, RowCells> visitor) {
    long[] rowsAndIndexes = new long[items.size()];
    for (int index = 0; index < rowsAndIndexes.length; index++) {
      rowsAndIndexes[index] =
          ((long) rowOfItem.applyAsInt(items.get(index)) << Integer.SIZE) | index;
    }
    Arrays.sort(rowsAndIndexes);
    int next = 0;
    while (next < rowsAndIndexes.length) {
      for (@Nullable Value[] cells : readChunk(rowsAndIndexes, next)) {
        T item = items.get((int) rowsAndIndexes[next++]);
        visitor.accept(item, column -> cells[positionsByColumn[column]]);
      }
    }
  }

  /** Reads as many rows from {@code start} on as fit in a chunk and are in the same batch. */
  private @Nullable Value[][] readChunk(long[] rowsAndIndexes, int start) {
    int batchIndex = snapshot.findBatchIndex(getRow(rowsAndIndexes[start]));
    int maxSize = Math.min(MAX_CHUNK_SIZE, rowsAndIndexes.length - start);
    int endRow = snapshot.getFirstRow(batchIndex + 1);
    int size = 0;
    for (; size < maxSize && getRow(rowsAndIndexes[start + size]) < endRow; size++) {
      batchRows[size] = getRow(rowsAndIndexes[start + size]) - snapshot.getFirstRow(batchIndex);
    }
    @Nullable Value[][] chunk = new Value[size][columns.length];
    for (int position = 0; position < columns.length; position++) {
      readColumn(snapshot.getBatch(batchIndex).getColumn(columns[position]), chunk, position);
    }
    return chunk;
  }

  private void readColumn(ColumnVector column, @Nullable Value[][] chunk, int position) {
    column.gatherCodes(batchRows, chunk.length, codes);
    column.visitValues(
        codes,
        chunk.length,
        (index, bytes, offset, length) -> {
          if (codes[index] != ColumnVector.NULL_CODE) {
            @Nullable Value[] cells = chunk[index];
            cells[position] = Value.wrap(Arrays.copyOfRange(bytes, offset, offset + length));
          }
        });
  }

  private static int getRow(long rowAndIndex) {
    return (int) (rowAndIndex >>> Integer.SIZE);
  }
}
