package dev.fdrepair.storage.history;

import dev.fdrepair.core.Value;
import dev.fdrepair.core.table.CellChange;
import dev.fdrepair.storage.proto.StoredCellChange;
import dev.fdrepair.storage.proto.StoredCellHistory;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The stored history of one cell, in the parts of the packed format. Immutable.
 *
 * @param otherFields the rare fields of {@link StoredCellHistory}
 * @param changes the latest first; its new value is not stored, and has no meaning here
 */
record CellEntry(
    int column,
    long changePosition,
    long replacedWritePosition,
    StoredCellHistory otherFields,
    List<CellChange> changes) {
  static final CellEntry EMPTY =
      new CellEntry(0, 0, 0, StoredCellHistory.getDefaultInstance(), List.of());

  static CellEntry fromMessage(StoredCellHistory stored) {
    List<CellChange> changes = new ArrayList<>(stored.getChangesCount());
    Value impliedValue = null;
    for (StoredCellChange change : stored.getChangesList()) {
      Value oldValue = change.hasOldValue() ? Value.wrap(change.getOldValue().toByteArray()) : null;
      Value newValue =
          switch (change.getNewValueCase()) {
            case NEW_LITERAL -> Value.wrap(change.getNewLiteral().toByteArray());
            case NEW_NULL -> null;
            case NEWVALUE_NOT_SET -> impliedValue;
          };
      changes.add(
          new CellChange(
              CellRecord.ORIGINS.get(change.getOrigin()), change.getTime(), oldValue, newValue));
      impliedValue = oldValue;
    }
    return new CellEntry(
        stored.getColumn(),
        stored.getChangePosition(),
        stored.getReplacedWritePosition(),
        stored.toBuilder()
            .clearColumn()
            .clearChangePosition()
            .clearReplacedWritePosition()
            .clearChanges()
            .build(),
        changes);
  }

  /** Returns the changes of a cell that has {@code value}. */
  List<CellChange> listChanges(@Nullable Value value) {
    if (changes.isEmpty()) {
      return changes;
    }
    CellChange[] result = changes.toArray(new CellChange[changes.size()]);
    result[0] = new CellChange(result[0].origin(), result[0].time(), result[0].oldValue(), value);
    return List.of(result);
  }
}
