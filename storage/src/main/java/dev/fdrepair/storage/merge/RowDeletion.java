package dev.fdrepair.storage.merge;

import dev.fdrepair.core.Schema;
import dev.fdrepair.core.Value;
import dev.fdrepair.storage.history.WriteStamp;
import dev.fdrepair.storage.proto.StoredDeletion;
import dev.fdrepair.storage.row.Cell;
import dev.fdrepair.storage.row.MergedRow;
import dev.fdrepair.storage.segment.PrimaryKey;
import dev.fdrepair.storage.tombstone.Tombstone;
import dev.fdrepair.storage.tombstone.TombstoneSlot;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A memtable's last delete of a row that may have existed, reduced to what determines the row's
 * tombstone. Immutable.
 *
 * @param includesOlderRow whether the deleted row is that of the layers below, if they have one
 * @param followsPut whether the memtable wrote the deleted row, which then existed
 * @param cells the last values of those writes, with NULL for a value that no tombstone keeps
 */
record RowDeletion(
    WriteStamp stamp, boolean includesOlderRow, boolean followsPut, List<Cell> cells) {
  private static final long OVERHEAD_BYTES = 72;
  private static final long CELL_OVERHEAD_BYTES = 72;

  static RowDeletion create(RowWrites earlierWrites, WriteStamp stamp) {
    List<Cell> cells = new ArrayList<>();
    for (CellWrites cell : earlierWrites.cells()) {
      Value value = cell.getLastValue();
      cells.add(new Cell(cell.getColumn(), Tombstone.isRetained(value) ? value : null));
    }
    return new RowDeletion(
        stamp, !earlierWrites.deletesOlderRow(), earlierWrites.hasPut(), List.copyOf(cells));
  }

  static RowDeletion decodeDeletion(StoredDeletion stored) {
    return new RowDeletion(
        new WriteStamp(stored.getPosition(), stored.getTime()),
        stored.getIncludesOlderRow(),
        stored.getFollowsPut(),
        stored.getCellsList().stream().map(cell -> CellWrites.decodeWrites(cell).first()).toList());
  }

  StoredDeletion encodeDeletion() {
    StoredDeletion.Builder stored =
        StoredDeletion.newBuilder()
            .setPosition(stamp.position())
            .setTime(stamp.time())
            .setIncludesOlderRow(includesOlderRow)
            .setFollowsPut(followsPut);
    for (Cell cell : cells) {
      stored.addCells(new CellWrites(cell, WriteStamp.NONE, List.of(), 0, 0).encodeWrites());
    }
    return stored.build();
  }

  /** Records the tombstone in {@code slot}, unless the key had no row. */
  void recordTombstone(
      Schema schema, PrimaryKey key, @Nullable MergedRow olderRow, TombstoneSlot slot) {
    MergedRow storedRow = includesOlderRow ? olderRow : null;
    if (storedRow == null && !followsPut) {
      return;
    }
    slot.setUnconditionalTombstone(() -> {
      MergedRow row = storedRow == null ? new MergedRow(schema, key, WriteStamp.NONE) : storedRow;
      List<@Nullable Value> values = row.getAllValues();
      cells.forEach(cell -> values.set(cell.column(), cell.value()));
      return Tombstone.create(values, stamp.time());
    });
  }

  long estimateHeapBytes() {
    return OVERHEAD_BYTES
        + cells.stream().mapToLong(cell -> CELL_OVERHEAD_BYTES + cell.getByteCount()).sum();
  }
}
