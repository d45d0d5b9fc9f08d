package dev.fdrepair.storage.merge;

import com.google.protobuf.ByteString;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.table.CellChange;
import dev.fdrepair.core.table.CellHistory;
import dev.fdrepair.core.table.CellOrigin;
import dev.fdrepair.storage.directory.Messages;
import dev.fdrepair.storage.history.WriteStamp;
import dev.fdrepair.storage.proto.StoredCellWrite;
import dev.fdrepair.storage.proto.StoredEdit;
import dev.fdrepair.storage.row.Cell;
import dev.fdrepair.storage.row.MergedRow;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One memtable's writes of one cell, reduced to what determines the cell's history. Whether the
 * first write is an edit depends on the layers below. Immutable.
 *
 * @param laterEdits the last edits after the first write, as many as a history retains, in log
 *     order
 * @param lastEditPosition the position of the last of {@code laterEdits}
 * @param lastPosition the position of the last write
 */
record CellWrites(
    Cell first,
    WriteStamp firstStamp,
    List<CellChange> laterEdits,
    long lastEditPosition,
    long lastPosition) {
  private static final long WRITE_OVERHEAD_BYTES = 112;

  static CellWrites decodeWrites(StoredCellWrite stored) {
    var first =
        new Cell(
            stored.getColumn(), stored.hasValue() ? Messages.decodeValue(stored.getValue()) : null);
    List<CellChange> edits = new ArrayList<>();
    for (StoredEdit edit : stored.getLaterEditsList()) {
      Value oldValue = edit.hasOldValue() ? Messages.decodeValue(edit.getOldValue()) : null;
      Value newValue = edit.hasValue() ? Messages.decodeValue(edit.getValue()) : null;
      edits.add(new CellChange(CellOrigin.EDIT, edit.getTime(), oldValue, newValue));
    }
    return new CellWrites(
        first,
        new WriteStamp(stored.getPosition(), stored.getTime()),
        List.copyOf(edits),
        stored.getLastEditPosition(),
        Math.max(stored.getPosition(), stored.getLastPosition()));
  }

  StoredCellWrite encodeWrites() {
    StoredCellWrite.Builder stored =
        StoredCellWrite.newBuilder()
            .setColumn(getColumn())
            .setPosition(firstStamp.position())
            .setTime(firstStamp.time())
            .setLastEditPosition(lastEditPosition)
            .setLastPosition(lastPosition);
    encodeUnlessNull(first.value(), stored::setValue);

    for (CellChange edit : laterEdits) {
      StoredEdit.Builder storedEdit = StoredEdit.newBuilder().setTime(edit.time());
      encodeUnlessNull(edit.oldValue(), storedEdit::setOldValue);
      encodeUnlessNull(edit.newValue(), storedEdit::setValue);
      stored.addLaterEdits(storedEdit);
    }
    return stored.build();
  }

  int getColumn() {
    return first.column();
  }

  @Nullable Value getLastValue() {
    return laterEdits.isEmpty() ? first.value() : laterEdits.getLast().newValue();
  }

  /** Returns the position at which {@link #applyWrites} first changes {@code row}, or 0. */
  long findChangePosition(MergedRow row) {
    return Objects.equals(row.getValue(getColumn()), first.value())
        ? lastEditPosition
        : firstStamp.position();
  }

  CellWrites withWrite(@Nullable Value value, WriteStamp stamp) {
    Value oldValue = getLastValue();
    if (Objects.equals(value, oldValue)) {
      return new CellWrites(first, firstStamp, laterEdits, lastEditPosition, stamp.position());
    }
    List<CellChange> edits = new ArrayList<>(laterEdits);
    edits.add(new CellChange(CellOrigin.EDIT, stamp.time(), oldValue, value));
    if (CellHistory.isTooLong(oldValue)) {
      edits.subList(0, edits.size() - 1).clear();
    }
    // An edit that ends the earlier history must stay.
    int firstRemovable = CellHistory.isTooLong(edits.getFirst().oldValue()) ? 1 : 0;
    if (edits.size() - firstRemovable > CellHistory.RETAINED_CHANGE_COUNT) {
      edits.remove(firstRemovable);
    }
    return new CellWrites(
        first, firstStamp, List.copyOf(edits), stamp.position(), stamp.position());
  }

  /**
   * Applies the writes to {@code row}, which the first of them has inserted if {@code isInsert}.
   */
  void applyWrites(MergedRow row, boolean isInsert) {
    int column = getColumn();
    if (isInsert) {
      row.setCell(first);
    } else {
      row.writeCell(first, CellOrigin.EDIT, firstStamp);
    }
    var columns = new BitSet();
    columns.set(column);
    if (!laterEdits.isEmpty()) {
      // A marker seals the memtable, so the first write follows the same markers as the others.
      row.updateHistory(history -> history.recordWrite(columns, firstStamp.position()));
    }
    for (CellChange edit : laterEdits) {
      row.applyChange(column, row.getValue(column), edit, lastEditPosition);
    }
    row.updateHistory(history -> {
      history.recordWrite(columns, lastPosition);
      history.endLegacyExceptions(column, firstStamp.position());
    });
  }

  long estimateHeapBytes() {
    long byteCount = WRITE_OVERHEAD_BYTES + first.getByteCount();
    for (CellChange edit : laterEdits) {
      byteCount += WRITE_OVERHEAD_BYTES + getLength(edit.newValue());
    }
    return laterEdits.isEmpty()
        ? byteCount
        : byteCount + getLength(laterEdits.getFirst().oldValue());
  }

  private static int getLength(@Nullable Value value) {
    return value == null ? 0 : value.getLength();
  }

  private static void encodeUnlessNull(@Nullable Value value, Consumer<ByteString> setter) {
    if (value != null) {
      setter.accept(Messages.encodeValue(value));
    }
  }
}
