package dev.fdrepair.storage.merge;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import dev.fdrepair.core.Value;
import dev.fdrepair.storage.history.WriteStamp;
import dev.fdrepair.storage.row.Cell;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A memtable row that has received a single put, at about one byte per cell beyond the values.
 * Immutable.
 *
 * <p>A cell starts with a varint: twice its length plus 2, or 0 for NULL. If its column does not
 * follow the previous cell's, the varint is 1 greater and the column follows as another.
 */
final class PackedPut implements MemtableRow {
  private static final long OVERHEAD_BYTES = 56;
  private static final int MAX_CELL_HEADER_BYTES = 10;

  private final boolean deletesOlderRow;
  private final @Nullable RowDeletion deletion;
  private final WriteStamp stamp;
  private final byte[] bytes;

  /** {@code writes} must pass {@link #isSinglePut}. */
  PackedPut(RowWrites writes) {
    deletesOlderRow = writes.deletesOlderRow();
    deletion = writes.deletion();
    stamp = writes.firstPut();
    bytes = encodeCells(writes.cells());
  }

  static boolean isSinglePut(RowWrites writes) {
    return writes.cells().stream()
        .allMatch(cell -> cell.equals(createWrites(cell.first(), writes.firstPut())));
  }

  @Override
  public RowWrites getWrites() {
    List<CellWrites> cells = new ArrayList<>();
    CodedInputStream input = CodedInputStream.newInstance(bytes);
    try {
      int column = -1;
      while (!input.isAtEnd()) {
        int header = input.readUInt32();
        column = header % 2 == 0 ? column + 1 : input.readUInt32();
        Value value = header < 2 ? null : Value.wrap(input.readRawBytes(header / 2 - 1));
        cells.add(createWrites(new Cell(column, value), stamp));
      }
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    return new RowWrites(deletesOlderRow, stamp, cells, deletion);
  }

  @Override
  public long estimateHeapBytes() {
    return OVERHEAD_BYTES + bytes.length + (deletion == null ? 0 : deletion.estimateHeapBytes());
  }

  private static CellWrites createWrites(Cell cell, WriteStamp stamp) {
    return new CellWrites(cell, stamp, List.of(), 0, stamp.position());
  }

  private static byte[] encodeCells(List<CellWrites> cells) {
    byte[] buffer =
        new byte
            [Math.toIntExact(
                cells.stream()
                    .mapToLong(cell -> (long) MAX_CELL_HEADER_BYTES + cell.first().getByteCount())
                    .sum())];
    CodedOutputStream output = CodedOutputStream.newInstance(buffer);
    try {
      int nextColumn = 0;
      for (CellWrites cell : cells) {
        Value value = cell.first().value();
        boolean hasGap = cell.getColumn() != nextColumn;
        output.writeUInt32NoTag((value == null ? 0 : 2 * value.getLength() + 2) + (hasGap ? 1 : 0));
        if (hasGap) {
          output.writeUInt32NoTag(cell.getColumn());
        }
        if (value != null) {
          output.writeRawBytes(value.getBytes());
        }
        nextColumn = cell.getColumn() + 1;
      }
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    return Arrays.copyOf(buffer, output.getTotalBytesWritten());
  }
}
