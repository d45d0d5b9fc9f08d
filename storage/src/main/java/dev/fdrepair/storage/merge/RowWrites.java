package dev.fdrepair.storage.merge;

import com.google.common.collect.Lists;
import dev.fdrepair.core.Schema;
import dev.fdrepair.core.Value;
import dev.fdrepair.storage.directory.Messages;
import dev.fdrepair.storage.history.WriteStamp;
import dev.fdrepair.storage.proto.StoredRowDelta;
import dev.fdrepair.storage.row.Cell;
import dev.fdrepair.storage.row.MergedRow;
import dev.fdrepair.storage.segment.PrimaryKey;
import dev.fdrepair.storage.tombstone.TombstoneSlot;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The net effect of one memtable's writes on one key. Immutable.
 *
 * @param deletesOlderRow whether a delete hides the row of the layers below
 * @param firstPut the first put after the last delete, or NONE if the delete came last
 * @param cells the writes after the last delete, in column order
 * @param deletion the last delete that leaves a tombstone, if any
 */
record RowWrites(
    boolean deletesOlderRow,
    WriteStamp firstPut,
    List<CellWrites> cells,
    @Nullable RowDeletion deletion)
    implements MemtableRow {
  static final RowWrites UNCHANGED = new RowWrites(false, WriteStamp.NONE, List.of(), null);

  static RowWrites decodeWrites(StoredRowDelta stored) {
    List<CellWrites> cells = stored.getCellsList().stream().map(CellWrites::decodeWrites).toList();
    long firstPutTime = stored.getFirstPutTime();
    if (firstPutTime == 0) { // Format version 1 has only the times of cells.
      firstPutTime = cells.stream().mapToLong(cell -> cell.firstStamp().time()).min().orElse(0);
    }
    return new RowWrites(
        stored.getDeletesOlderRow(),
        new WriteStamp(stored.getFirstPutPosition(), firstPutTime),
        cells,
        stored.hasDeletion() ? RowDeletion.decodeDeletion(stored.getDeletion()) : null);
  }

  StoredRowDelta encodeWrites(PrimaryKey key) {
    StoredRowDelta.Builder stored = StoredRowDelta.newBuilder();
    if (deletion != null) {
      stored.setDeletion(deletion.encodeDeletion());
    }
    return stored
        .addAllKey(Lists.transform(key.values(), Messages::encodeValue))
        .setDeletesOlderRow(deletesOlderRow)
        .setFirstPutPosition(firstPut.position())
        .setFirstPutTime(firstPut.time())
        .addAllCells(Lists.transform(cells, CellWrites::encodeWrites))
        .build();
  }

  RowWrites withPut(List<Cell> putCells, WriteStamp stamp) {
    List<CellWrites> newCells = new ArrayList<>(cells);
    List<Integer> columns = Lists.transform(newCells, CellWrites::getColumn);
    for (Cell cell : putCells) {
      int index = Collections.binarySearch(columns, cell.column());
      if (index >= 0) {
        newCells.set(index, newCells.get(index).withWrite(cell.value(), stamp));
      } else {
        newCells.add(-index - 1, new CellWrites(cell, stamp, List.of(), 0, stamp.position()));
      }
    }
    return new RowWrites(
        deletesOlderRow, hasPut() ? firstPut : stamp, List.copyOf(newCells), deletion);
  }

  /** A delete whose time is 0 leaves no tombstone. */
  RowWrites withDelete(WriteStamp stamp) {
    boolean leavesTombstone = stamp.time() != 0 && (hasPut() || !deletesOlderRow);
    return new RowWrites(
        true,
        WriteStamp.NONE,
        List.of(),
        leavesTombstone ? RowDeletion.create(this, stamp) : deletion);
  }

  /** Returns the position of the last write, and a time that is at most that of the last write. */
  WriteStamp findLastStamp() {
    WriteStamp first = hasPut() || deletion == null ? firstPut : deletion.stamp();
    long position = first.position();
    for (CellWrites cell : cells) {
      position = Math.max(position, cell.lastPosition());
    }
    return new WriteStamp(position, first.time());
  }

  /** Whether a put follows the last delete. */
  boolean hasPut() {
    return firstPut.position() != 0;
  }

  /**
   * Returns the row after these writes, which is {@code row} itself unless it is inserted or
   * deleted.
   */
  @Nullable MergedRow applyWrites(
      Schema schema, PrimaryKey key, @Nullable MergedRow row, TombstoneSlot tombstone) {
    if (deletion != null) {
      deletion.recordTombstone(schema, key, row, tombstone);
    }
    if (!hasPut()) {
      return null;
    }
    boolean insertsRow = row == null || deletesOlderRow;
    MergedRow result = row == null || deletesOlderRow ? new MergedRow(schema, key, firstPut) : row;
    List<CellWrites> orderedCells = cells;
    if (result.updatesExceptions()) { // A change must not update a mark that an earlier one ended.
      orderedCells = new ArrayList<>(cells);
      orderedCells.sort(Comparator.comparingLong(cell -> cell.findChangePosition(result)));
    }
    for (CellWrites cell : orderedCells) {
      cell.applyWrites(result, insertsRow && cell.firstStamp().position() == firstPut.position());
    }
    return result;
  }

  /** Returns null also if {@code column} has no write. */
  @Nullable Value findLastValue(int column) {
    for (CellWrites cell : cells) {
      if (cell.getColumn() == column) {
        return cell.getLastValue();
      }
    }
    return null;
  }

  @Override
  public RowWrites getWrites() {
    return this;
  }

  @Override
  public long estimateHeapBytes() {
    long byteCount = deletion == null ? 0 : deletion.estimateHeapBytes();
    for (CellWrites cell : cells) {
      byteCount += cell.estimateHeapBytes();
    }
    return byteCount;
  }
}
