package dev.fdrepair.repair.table;

import dev.fdrepair.core.Value;
import dev.fdrepair.core.table.ColumnVector;
import dev.fdrepair.repair.wire.ByteSlice;
import dev.fdrepair.repair.wire.MessageWriter;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Iterates over some columns of many scattered snapshot rows, without an object per cell. A single
 * cell costs several dependent cache misses; this cursor decodes one column of a chunk of rows at a
 * time, so that the misses overlap. It belongs to one thread.
 */
public final class RowCursor {
  private static final int MAX_CHUNK_SIZE = 512;

  /** A larger chunk of several rows is read again with fewer rows. */
  private static final int MAX_CHUNK_BYTES = 1 << 20;

  private final Snapshot snapshot;
  private final int[] rows;
  private final BitSet columns;
  private final int[] batchRows;

  /** The arguments of {@link ColumnVector#visitCells}, which overwrites them. */
  private final int[] columnRows;

  private final int[] cellIndexes;
  private final ColumnVector.CellVisitor cellWriter = this::writeCell;

  /** The chunk's cells, in any order. */
  private final MessageWriter cells = new MessageWriter();

  /** The start and the end of each of those cells, by column and row. */
  private final int[] cellBounds;

  private final int[] firstCellsByColumn;
  private int chunkRowLimit;
  private int chunkStart;
  private int chunkEnd;
  private int index = -1;

  /** Creates a cursor before the first of {@code rows}, which ascend and may repeat. */
  public RowCursor(Snapshot snapshot, BitSet columns, int[] rows) {
    this.snapshot = snapshot;
    this.rows = rows;
    this.columns = columns;
    batchRows = new int[Math.min(rows.length, MAX_CHUNK_SIZE)];
    columnRows = new int[batchRows.length];
    cellIndexes = new int[batchRows.length];
    cellBounds = new int[2 * batchRows.length * columns.cardinality()];
    chunkRowLimit = batchRows.length;
    firstCellsByColumn = new int[columns.length()];
  }

  /** Returns false if no row is left. */
  public boolean advanceRow() {
    if (++index == chunkEnd && index < rows.length) {
      readChunk();
    }
    return index < rows.length;
  }

  /** Returns the index of the current row in the constructor's array. */
  public int getIndex() {
    return index;
  }

  public int getRow() {
    return rows[index];
  }

  /**
   * Returns a cell of the current row as a wire value, which is valid until the cursor advances.
   */
  public ByteSlice getEncodedValue(int column) {
    int cell = firstCellsByColumn[column] + index - chunkStart;
    return cells.getSlice(cellBounds[2 * cell], cellBounds[2 * cell + 1]);
  }

  /** Appends a cell of the current row to {@code writer}. */
  public void writeValue(int column, MessageWriter writer) {
    writer.writeRawBytes(getEncodedValue(column));
  }

  public @Nullable Value getValue(int column) {
    return getEncodedValue(column).openReader().readValue();
  }

  private void readChunk() {
    while (!tryReadChunk()) {
      chunkRowLimit = Math.ceilDiv(chunkEnd - chunkStart, 4);
    }
    if (cells.getSize() < MAX_CHUNK_BYTES / 4) {
      chunkRowLimit = Math.min(2 * chunkRowLimit, batchRows.length);
    }
  }

  /**
   * Reads up to {@link #chunkRowLimit} rows of one batch, or returns false if they are too large.
   */
  private boolean tryReadChunk() {
    int batchIndex = snapshot.findBatchIndex(rows[index]);
    int firstRow = snapshot.getFirstRow(batchIndex);
    int endRow = snapshot.getFirstRow(batchIndex + 1);
    int maxChunkEnd = Math.min(rows.length, index + chunkRowLimit);
    chunkStart = index;
    for (chunkEnd = index; chunkEnd < maxChunkEnd && rows[chunkEnd] < endRow; chunkEnd++) {
      batchRows[chunkEnd - chunkStart] = rows[chunkEnd] - firstRow;
    }
    cells.clear();
    int rowCount = chunkEnd - chunkStart;
    int cellCount = 0;
    for (int column = columns.nextSetBit(0); column >= 0; column = columns.nextSetBit(column + 1)) {
      firstCellsByColumn[column] = cellCount;
      for (int i = 0; i < rowCount; i++) {
        columnRows[i] = batchRows[i];
        cellIndexes[i] = cellCount++;
      }
      ColumnVector vector = snapshot.getBatch(batchIndex).getColumn(column);
      if (!vector.visitCells(columnRows, cellIndexes, rowCount, cellWriter)) {
        return false;
      }
    }
    return true;
  }

  /** Returns false if a chunk of several rows has become too large. */
  private boolean writeCell(int cell, byte[] bytes, int offset, int length) {
    cellBounds[2 * cell] = cells.getSize();
    if (length == ColumnVector.CellVisitor.NULL_LENGTH) {
      cells.writeValue(null);
    } else {
      cells.writeValue(bytes, offset, length);
    }
    cellBounds[2 * cell + 1] = cells.getSize();
    return cells.getSize() <= MAX_CHUNK_BYTES || chunkEnd - chunkStart == 1;
  }
}
