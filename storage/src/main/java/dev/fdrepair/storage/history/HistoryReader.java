package dev.fdrepair.storage.history;

import com.google.protobuf.CodedInputStream;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.table.CellChange;
import dev.fdrepair.storage.proto.StoredCellHistory;
import dev.fdrepair.storage.proto.StoredRowHistory;
import java.io.EOFException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * A cursor over one history of any format version. Each method reads the next part of the packed
 * format, so the calls must follow that format's order.
 */
final class HistoryReader {
  private static final int INLINE = -1;

  // The constructor.
  final long writePosition;
  final long changePosition;
  final int featureBits;

  // readInsert
  long insertPosition;
  long insertTime;
  boolean isInsertedByClient;

  private long time;
  private final CodedInputStream input;
  private final byte[] packed;
  private final int packedEnd;

  /** The offset of the next value's bytes, or {@link #INLINE} if they follow its length. */
  private int valueOffset;

  HistoryReader(byte[] bytes, int offset, int length) throws IOException {
    boolean isPacked = isPacked(bytes, offset, length);
    packed = isPacked ? bytes : convertMessage(bytes, offset, length);
    int start = isPacked ? offset : 0;
    packedEnd = isPacked ? offset + length : packed.length;
    input = CodedInputStream.newInstance(packed, start, packedEnd - start);
    valueOffset =
        input.readRawByte() == HistoryWriter.INLINE_VALUES_MARKER ? INLINE : readValueOffset(start);
    writePosition = input.readRawVarint64();
    changePosition = readPosition();
    featureBits = input.readRawVarint32();
  }

  static boolean isPacked(byte[] bytes, int offset, int length) {
    return length > 0
        && (bytes[offset] == HistoryWriter.INLINE_VALUES_MARKER
            || bytes[offset] == HistoryWriter.TRAILING_VALUES_MARKER);
  }

  /** Returns the length of the part before the trailing values, or 0 in an earlier format. */
  static int findStructureEnd(byte[] bytes, int offset, int length) throws IOException {
    return length > 0 && bytes[offset] == HistoryWriter.TRAILING_VALUES_MARKER
        ? new HistoryReader(bytes, offset, length).valueOffset - offset
        : 0;
  }

  private int readValueOffset(int start) throws IOException {
    int structureSize = readCount();
    return skipChecked(start + input.getTotalBytesRead(), structureSize);
  }

  /** Returns {@code offset + length}, if that is within the history. */
  private int skipChecked(int offset, int length) throws IOException {
    if (length < 0 || length > packedEnd - offset) {
      throw new EOFException(
          "expected a length of at most %d, but got %d".formatted(packedEnd - offset, length));
    }
    return offset + length;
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

  /** Reads the number of stamps or cells that follow. */
  int readCount() throws IOException {
    return input.readRawVarint32();
  }

  HistoryRecord.Write readWrite() throws IOException {
    return new HistoryRecord.Write(readPosition(), BitSet.valueOf(input.readByteArray()));
  }

  CellEntry readCell() throws IOException {
    int column = input.readRawVarint32();
    long cellChangePosition = readPosition();
    long replacedWritePosition = readPosition();
    int length = readCount();
    StoredCellHistory otherFields =
        length == 0
            ? StoredCellHistory.getDefaultInstance()
            : StoredCellHistory.parseFrom(input.readRawBytes(length));
    List<CellChange> changes = new ArrayList<>(1);
    // A change that stores no new value has the old value of its successor.
    Value impliedValue = null;
    for (int count = readCount(); count > 0; count--) {
      int flags = input.readRawVarint32();
      Value oldValue = (flags & HistoryWriter.HAS_OLD_VALUE) == 0 ? null : readValue();
      Value newValue = (flags & HistoryWriter.HAS_NEW_NULL) == 0 ? impliedValue : null;
      if ((flags & HistoryWriter.HAS_NEW_VALUE) != 0) {
        newValue = readValue();
      }
      time += input.readSInt64();
      changes.add(
          new CellChange(
              CellRecord.ORIGINS.get(flags >>> HistoryWriter.ORIGIN_SHIFT),
              time,
              oldValue,
              newValue));
      impliedValue = oldValue;
    }
    return new CellEntry(column, cellChangePosition, replacedWritePosition, otherFields, changes);
  }

  private Value readValue() throws IOException {
    if (valueOffset == INLINE) {
      return Value.wrap(input.readByteArray());
    }
    int start = valueOffset;
    valueOffset = skipChecked(start, readCount());
    return Value.wrap(Arrays.copyOfRange(packed, start, valueOffset));
  }

  private long readPosition() throws IOException {
    long code = input.readRawVarint64();
    return code == 0 ? 0 : writePosition - CodedInputStream.decodeZigZag64(code - 1);
  }

  private static byte[] convertMessage(byte[] bytes, int offset, int length) throws IOException {
    return new HistoryRecord(StoredRowHistory.parser().parseFrom(bytes, offset, length))
        .packHistory()
        .getBytes();
  }
}
