package dev.fdrepair.storage.history;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import dev.fdrepair.core.Value;
import dev.fdrepair.storage.proto.StoredCellChange;
import dev.fdrepair.storage.proto.StoredCellHistory;
import dev.fdrepair.storage.proto.StoredCellStamp;
import dev.fdrepair.storage.proto.StoredRowHistory;
import it.unimi.dsi.fastutil.bytes.ByteArrayList;

/** Packs one history into the format of this package. */
public final class HistoryWriter {
  static final byte PACKED_MARKER = 0;
  static final int HAS_OLD_VALUE = 1;
  static final int HAS_NEW_VALUE = 2;
  static final int HAS_NEW_NULL = 4;
  static final int ORIGIN_SHIFT = 3;

  private static final int INITIAL_CAPACITY = 96;

  private final ByteArrayList output = new ByteArrayList(INITIAL_CAPACITY);
  private final long writePosition;
  private long previousTime;

  private HistoryWriter(StoredRowHistory history) {
    writePosition = history.getWritePosition();
    previousTime = history.getInsertTime();
  }

  /** Returns the cell for {@code history}, which must not have format version 1. */
  public static Value packHistory(StoredRowHistory history) {
    var writer = new HistoryWriter(history);
    writer.writeRow(history);
    return Value.wrap(writer.output.toByteArray());
  }

  private void writeRow(StoredRowHistory history) {
    output.add(PACKED_MARKER);
    writeVarint(writePosition);
    writePosition(history.getChangePosition());
    writeVarint(history.getFeatureBits());
    writeVarint(history.getInsertPosition());
    writeVarint(history.getInsertTime());
    writeVarint(history.getInsertedByClient() ? 1 : 0);
    writeVarint(history.getStampsCount());
    for (StoredCellStamp stamp : history.getStampsList()) {
      writePosition(stamp.getWritePosition());
      writeBytes(stamp.getColumns());
    }
    writeVarint(history.getCellsCount());
    for (StoredCellHistory cell : history.getCellsList()) {
      writeCell(cell);
    }
  }

  private void writeCell(StoredCellHistory cell) {
    writeVarint(cell.getColumn());
    writePosition(cell.getChangePosition());
    writePosition(cell.getReplacedWritePosition());
    writeBytes(
        cell.toBuilder()
            .clearColumn()
            .clearChangePosition()
            .clearReplacedWritePosition()
            .clearChanges()
            .build()
            .toByteString());
    writeVarint(cell.getChangesCount());
    for (StoredCellChange change : cell.getChangesList()) {
      writeChange(change);
    }
  }

  private void writeChange(StoredCellChange change) {
    writeVarint(
        (change.getOrigin() << ORIGIN_SHIFT)
            | (change.hasOldValue() ? HAS_OLD_VALUE : 0)
            | (change.hasNewLiteral() ? HAS_NEW_VALUE : 0)
            | (change.hasNewNull() ? HAS_NEW_NULL : 0));
    if (change.hasOldValue()) {
      writeBytes(change.getOldValue());
    }
    if (change.hasNewLiteral()) {
      writeBytes(change.getNewLiteral());
    }
    writeVarint(CodedOutputStream.encodeZigZag64(change.getTime() - previousTime));
    previousTime = change.getTime();
  }

  private void writePosition(long position) {
    writeVarint(position == 0 ? 0 : 1 + CodedOutputStream.encodeZigZag64(writePosition - position));
  }

  private void writeBytes(ByteString bytes) {
    writeVarint(bytes.size());
    output.addElements(output.size(), bytes.toByteArray());
  }

  /** A {@link CodedOutputStream} would need the size in advance, or a buffer of its own. */
  private void writeVarint(long value) {
    long rest = value;
    for (; (rest & ~0x7FL) != 0; rest >>>= 7) {
      output.add((byte) (rest | 0x80));
    }
    output.add((byte) rest);
  }
}
