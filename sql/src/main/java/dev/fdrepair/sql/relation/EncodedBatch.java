package dev.fdrepair.sql.relation;

import dev.fdrepair.client.table.CellBatch;
import dev.fdrepair.client.table.CellCursors;
import dev.fdrepair.client.table.wire.ShortCopies;
import dev.fdrepair.core.memory.MemoryAccount;
import dev.fdrepair.sql.type.SpecialBytes;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.BitSet;

/**
 * A batch of stored rows as messages of PostgreSQL's protocol, in buffers that the next batch
 * reuses. Only the messages of plain rows are valid. Not thread-safe.
 */
public final class EncodedBatch {
  private static final VarHandle INT_VIEW =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);

  /** The offset of a message's body. */
  public static final int HEADER_BYTES = 1 + Integer.BYTES;

  /** A larger batch has no plain rows. Its cells are so long that an object for each is cheap. */
  private static final int MAX_BYTES = 2 << 20;

  private final MemoryAccount memory;
  private final CellCursors cells = new CellCursors();
  private final BitSet specialRows = new BitSet();
  private byte[] bytes = ByteArrays.EMPTY_ARRAY;
  private int[] offsets = IntArrays.EMPTY_ARRAY;
  private int rowCount;
  private int encodedRowCount;
  private byte messageType;

  EncodedBatch(MemoryAccount memory) {
    this.memory = memory;
  }

  void encodeBatch(CellBatch batch, byte messageType, PlainRowEncoder encoder) {
    rowCount = batch.getRowCount();
    specialRows.clear();
    long maxRowOverhead =
        HEADER_BYTES + PlainRowEncoder.MAX_BYTES_PER_CELL * (batch.getColumnCount() + 1L);
    if (!tryEnsureCapacity(batch.estimateCellBytes() + maxRowOverhead * rowCount)) {
      specialRows.set(0, rowCount);
      return;
    }
    cells.loadBatch(batch);
    offsets = IntArrays.grow(offsets, rowCount + 1, 0);
    this.messageType = messageType;
    encodedRowCount = 0;
    encoder.encodePlainRows(cells, this);
    SpecialBytes special = encoder.getSpecialBytes();
    if (special.mayOccurIn(cells.getBytes(), cells.getByteCount())) {
      batch.getColumns().forEach(column -> special.findRows(column, rowCount, specialRows));
    }
  }

  /**
   * Returns the number of plain rows from {@code firstRow} on, that start within {@code maxBytes}
   * of it.
   */
  public int countPlainRows(int firstRow, int maxBytes) {
    int specialRow = specialRows.nextSetBit(firstRow);
    int endRow = specialRow < 0 ? rowCount : specialRow;
    if (endRow == firstRow) {
      return 0;
    }
    int index = Arrays.binarySearch(offsets, firstRow + 1, endRow, offsets[firstRow] + maxBytes);
    return (index < 0 ? ~index : index) - firstRow;
  }

  public byte[] getBytes() {
    return bytes;
  }

  /** Returns where the message of {@code row} starts, or the previous one ends. */
  public int getOffset(int row) {
    return offsets[row];
  }

  /** For an encoder: ends the current row at {@code end}, and returns the next row's body. */
  public int endRow(int end) {
    int start = offsets[encodedRowCount];
    bytes[start] = messageType;
    INT_VIEW.set(bytes, start + 1, end - start - 1);
    offsets[++encodedRowCount] = end;
    return end + HEADER_BYTES;
  }

  /** For an encoder: the current row is not plain. */
  public void markSpecialRow() {
    specialRows.set(encodedRowCount);
  }

  private boolean tryEnsureCapacity(long byteCount) {
    long requiredBytes = byteCount + ShortCopies.PADDING_BYTES;
    if (requiredBytes <= bytes.length) {
      return true;
    }
    long capacity = requiredBytes + requiredBytes / 8;
    // The scan has reserved the copy in the cursors.
    if (requiredBytes > MAX_BYTES || !memory.tryReserveBytes(capacity - bytes.length)) {
      return false;
    }
    bytes = new byte[(int) capacity];
    return true;
  }
}
