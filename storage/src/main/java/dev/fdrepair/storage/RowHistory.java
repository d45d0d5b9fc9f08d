package dev.fdrepair.storage;

import dev.fdrepair.storage.proto.StoredCellStamp;
import dev.fdrepair.storage.proto.StoredRowHistory;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.Map;

/** When a row and each of its cells were last written. Mutable, and confined to one thread. */
final class RowHistory {
  private final CellStamp insertStamp;
  private final CellStamp[] stamps;
  private long changePosition;

  /** Creates the history of a row that was inserted or loaded at {@code insertPosition}. */
  RowHistory(int columnCount, long insertPosition) {
    insertStamp = new CellStamp(insertPosition, 0);
    stamps = new CellStamp[columnCount];
    Arrays.fill(stamps, insertStamp);
    changePosition = insertPosition;
  }

  static RowHistory decodeHistory(StoredRowHistory stored, int columnCount) {
    var history = new RowHistory(columnCount, stored.getInsertPosition());
    history.recordChange(stored.getChangePosition());
    for (StoredCellStamp group : stored.getStampsList()) {
      var stamp =
          new CellStamp(
              group.getWritePosition(), group.getEditTimeMillis(), group.getRewriteCount());
      BitSet columns = Messages.decodeBitmap(group.getColumns());
      for (int column = columns.nextSetBit(0);
          column >= 0;
          column = columns.nextSetBit(column + 1)) {
        history.setStamp(column, stamp);
      }
    }
    return history;
  }

  StoredRowHistory encodeHistory() {
    Map<CellStamp, BitSet> columnsByStamp = new LinkedHashMap<>();
    for (int column = 0; column < stamps.length; column++) {
      if (!stamps[column].equals(insertStamp)) {
        columnsByStamp.computeIfAbsent(stamps[column], _ -> new BitSet()).set(column);
      }
    }
    StoredRowHistory.Builder stored =
        StoredRowHistory.newBuilder()
            .setChangePosition(changePosition)
            .setInsertPosition(insertStamp.writePosition());
    columnsByStamp.forEach((stamp, columns) ->
        stored.addStamps(
            StoredCellStamp.newBuilder()
                .setWritePosition(stamp.writePosition())
                .setEditTimeMillis(stamp.editTimeMillis())
                .setRewriteCount(stamp.rewriteCount())
                .setColumns(Messages.encodeBitmap(columns))));
    return stored.build();
  }

  /** Returns the position of the last write or load, or of the last patch's marker if later. */
  long getChangePosition() {
    return changePosition;
  }

  void recordChange(long position) {
    changePosition = Math.max(changePosition, position);
  }

  CellStamp getStamp(int column) {
    return stamps[column];
  }

  void setStamp(int column, CellStamp stamp) {
    stamps[column] = stamp;
    recordChange(stamp.writePosition());
  }
}
