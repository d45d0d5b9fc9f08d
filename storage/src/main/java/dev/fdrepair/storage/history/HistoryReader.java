package dev.fdrepair.storage.history;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.UnsafeByteOperations;
import dev.fdrepair.storage.proto.StoredCellChange;
import dev.fdrepair.storage.proto.StoredCellHistory;
import dev.fdrepair.storage.proto.StoredCellStamp;
import dev.fdrepair.storage.proto.StoredRowHistory;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * A cursor over one history of any format version. Each method reads the next part of the packed
 * format into the fields below its name, so the calls must follow that format's order.
 */
final class HistoryReader {
  // The constructor.
  final long writePosition;
  final long changePosition;
  final int featureBits;

  // readInsert
  long insertPosition;
  long insertTime;
  boolean isInsertedByClient;

  // readCell
  int column;
  long cellChangePosition;
  long replacedWritePosition;
  StoredCellHistory otherFields = StoredCellHistory.getDefaultInstance();

  // readChange
  int origin;
  long time;
  byte @Nullable [] oldValue;
  byte @Nullable [] newValue;
  boolean hasNewNull;

  private final CodedInputStream input;

  HistoryReader(byte[] bytes, int offset, int length) throws IOException {
    input =
        isPacked(bytes, offset, length)
            ? CodedInputStream.newInstance(bytes, offset, length)
            : CodedInputStream.newInstance(convertMessage(bytes, offset, length));
    input.skipRawBytes(1);
    writePosition = input.readRawVarint64();
    changePosition = readPosition();
    featureBits = input.readRawVarint32();
  }

  static boolean isPacked(byte[] bytes, int offset, int length) {
    return length > 0 && bytes[offset] == HistoryWriter.PACKED_MARKER;
  }

  /** Reads all that follows the constructor's fields. */
  StoredRowHistory readMessage() throws IOException {
    readInsert();
    StoredRowHistory.Builder history =
        StoredRowHistory.newBuilder()
            .setWritePosition(writePosition)
            .setChangePosition(changePosition)
            .setFeatureBits(featureBits)
            .setInsertPosition(insertPosition)
            .setInsertTime(insertTime)
            .setInsertedByClient(isInsertedByClient);
    for (int count = readCount(); count > 0; count--) {
      history.addStamps(
          StoredCellStamp.newBuilder()
              .setWritePosition(readPosition())
              .setColumns(input.readBytes()));
    }
    for (int count = readCount(); count > 0; count--) {
      history.addCells(readCellMessage());
    }
    return history.build();
  }

  void readInsert() throws IOException {
    insertPosition = input.readRawVarint64();
    insertTime = input.readRawVarint64();
    isInsertedByClient = input.readBool();
    time = insertTime;
  }

  void skipStamps() throws IOException {
    for (int count = readCount(); count > 0; count--) {
      input.readRawVarint64();
      input.skipRawBytes(readCount());
    }
  }

  /** Reads the number of stamps, cells or changes that follow. */
  int readCount() throws IOException {
    return input.readRawVarint32();
  }

  void readCell() throws IOException {
    column = input.readRawVarint32();
    cellChangePosition = readPosition();
    replacedWritePosition = readPosition();
    int length = readCount();
    otherFields =
        length == 0
            ? StoredCellHistory.getDefaultInstance()
            : StoredCellHistory.parseFrom(input.readRawBytes(length));
  }

  void readChange() throws IOException {
    int flags = input.readRawVarint32();
    origin = flags >>> HistoryWriter.ORIGIN_SHIFT;
    oldValue = (flags & HistoryWriter.HAS_OLD_VALUE) == 0 ? null : input.readByteArray();
    newValue = (flags & HistoryWriter.HAS_NEW_VALUE) == 0 ? null : input.readByteArray();
    hasNewNull = (flags & HistoryWriter.HAS_NEW_NULL) != 0;
    time += input.readSInt64();
  }

  private StoredCellHistory.Builder readCellMessage() throws IOException {
    readCell();
    StoredCellHistory.Builder cell =
        otherFields.toBuilder()
            .setColumn(column)
            .setChangePosition(cellChangePosition)
            .setReplacedWritePosition(replacedWritePosition);
    for (int count = readCount(); count > 0; count--) {
      readChange();
      StoredCellChange.Builder change =
          StoredCellChange.newBuilder().setOrigin(origin).setTime(time);
      if (oldValue != null) {
        change.setOldValue(UnsafeByteOperations.unsafeWrap(oldValue));
      }
      if (newValue != null) {
        change.setNewLiteral(UnsafeByteOperations.unsafeWrap(newValue));
      } else if (hasNewNull) {
        change.setNewNull(true);
      }
      cell.addChanges(change);
    }
    return cell;
  }

  private long readPosition() throws IOException {
    long code = input.readRawVarint64();
    return code == 0 ? 0 : writePosition - CodedInputStream.decodeZigZag64(code - 1);
  }

  private static byte[] convertMessage(byte[] bytes, int offset, int length) throws IOException {
    StoredRowHistory stored = StoredRowHistory.parser().parseFrom(bytes, offset, length);
    return HistoryWriter.packHistory(
            stored.hasFeatureBits() ? stored : new HistoryRecord(stored).encodeHistory())
        .getBytes();
  }
}
