package dev.fdrepair.storage.history;

import com.google.protobuf.ByteString;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.table.CellChange;
import dev.fdrepair.storage.proto.StoredCellChange;
import dev.fdrepair.storage.proto.StoredCellHistory;
import dev.fdrepair.storage.proto.StoredRowHistory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Objects;

/** Converts a history to the message that earlier releases stored. */
public final class HistoryMessages {
  private HistoryMessages() {}

  public static StoredRowHistory toMessage(HistoryRecord history) {
    Value packed = history.packHistory();
    try {
      var reader = new HistoryReader(packed.getBytes(), 0, packed.getLength());
      reader.readInsert();
      StoredRowHistory.Builder message =
          StoredRowHistory.newBuilder()
              .setWritePosition(reader.writePosition)
              .setChangePosition(reader.changePosition)
              .setFeatureBits(reader.featureBits)
              .setInsertPosition(reader.insertPosition)
              .setInsertTime(reader.insertTime)
              .setInsertedByClient(reader.isInsertedByClient);
      for (int count = reader.readCount(); count > 0; count--) {
        HistoryRecord.Write write = reader.readWrite();
        message
            .addStampsBuilder()
            .setWritePosition(write.position())
            .setColumns(ByteString.copyFrom(write.columns().toByteArray()));
      }
      for (int count = reader.readCount(); count > 0; count--) {
        message.addCells(toMessage(reader.readCell()));
      }
      return message.build();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private static StoredCellHistory.Builder toMessage(CellEntry cell) {
    StoredCellHistory.Builder message =
        cell.otherFields().toBuilder()
            .setColumn(cell.column())
            .setChangePosition(cell.changePosition())
            .setReplacedWritePosition(cell.replacedWritePosition());
    Value impliedValue = null;
    for (CellChange change : cell.changes()) {
      StoredCellChange.Builder stored =
          message
              .addChangesBuilder()
              .setOrigin(CellRecord.ORIGINS.indexOf(change.origin()))
              .setTime(change.time());
      if (change.oldValue() != null) {
        stored.setOldValue(ByteString.copyFrom(change.oldValue().getBytes()));
      }
      if (!Objects.equals(change.newValue(), impliedValue)) {
        if (change.newValue() == null) {
          stored.setNewNull(true);
        } else {
          stored.setNewLiteral(ByteString.copyFrom(change.newValue().getBytes()));
        }
      }
      impliedValue = change.oldValue();
    }
    return message;
  }
}
