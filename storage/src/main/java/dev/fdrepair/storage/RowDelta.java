package dev.fdrepair.storage;

import dev.fdrepair.core.Value;
import dev.fdrepair.storage.proto.StoredCellWrite;
import dev.fdrepair.storage.proto.StoredRowDelta;
import dev.fdrepair.storage.segment.PrimaryKey;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/**
 * The net effect of one memtable's writes on one key. Immutable.
 *
 * @param deletesOlderRow whether a delete hides the row of the layers below
 * @param firstPutPosition the first put after the last delete, or 0 if the delete came last
 * @param writes the last write of each column after the last delete, in column order
 */
record RowDelta(boolean deletesOlderRow, long firstPutPosition, List<CellWrite> writes) {
  static final RowDelta UNCHANGED = new RowDelta(false, 0, List.of());
  static final RowDelta DELETED = new RowDelta(true, 0, List.of());

  private static final int CELL_OVERHEAD_BYTES = 96;
  private static final Comparator<CellWrite> COLUMN_ORDER =
      Comparator.comparingInt(write -> write.cell().column());

  record CellWrite(Cell cell, CellStamp stamp) {}

  static RowDelta decodeDelta(StoredRowDelta stored) {
    List<CellWrite> writes = new ArrayList<>();
    for (StoredCellWrite write : stored.getCellsList()) {
      Value value = write.hasValue() ? Messages.decodeValue(write.getValue()) : null;
      var stamp = new CellStamp(write.getPosition(), write.getEditTimeMillis());
      writes.add(new CellWrite(new Cell(write.getColumn(), value), stamp));
    }
    return new RowDelta(
        stored.getDeletesOlderRow(), stored.getFirstPutPosition(), List.copyOf(writes));
  }

  StoredRowDelta encodeDelta(PrimaryKey key) {
    StoredRowDelta.Builder stored =
        StoredRowDelta.newBuilder()
            .setDeletesOlderRow(deletesOlderRow)
            .setFirstPutPosition(firstPutPosition);
    key.values().forEach(value -> stored.addKey(Messages.encodeValue(value)));
    for (CellWrite write : writes) {
      StoredCellWrite.Builder cell =
          StoredCellWrite.newBuilder()
              .setColumn(write.cell().column())
              .setPosition(write.stamp().writePosition())
              .setEditTimeMillis(write.stamp().editTimeMillis());
      Value value = write.cell().value();
      stored.addCells(value == null ? cell : cell.setValue(Messages.encodeValue(value)));
    }
    return stored.build();
  }

  RowDelta withPut(List<Cell> cells, CellStamp stamp) {
    List<CellWrite> newWrites = new ArrayList<>(writes);
    for (Cell cell : cells) {
      var write = new CellWrite(cell, stamp);
      int index = Collections.binarySearch(newWrites, write, COLUMN_ORDER);
      if (index >= 0) {
        newWrites.set(index, write);
      } else {
        newWrites.add(-index - 1, write);
      }
    }
    long putPosition = firstPutPosition == 0 ? stamp.writePosition() : firstPutPosition;
    return new RowDelta(deletesOlderRow, putPosition, List.copyOf(newWrites));
  }

  long estimateHeapBytes() {
    long byteCount = 0;
    for (CellWrite write : writes) {
      byteCount += CELL_OVERHEAD_BYTES + write.cell().getByteCount();
    }
    return byteCount;
  }
}
