package dev.fdrepair.storage.history;

import com.google.protobuf.CodedOutputStream;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.table.CellChange;
import it.unimi.dsi.fastutil.bytes.ByteArrayList;
import java.util.List;
import java.util.Objects;

/** Packs one history into the format of this package. */
final class HistoryWriter {
  static final byte INLINE_VALUES_MARKER = 0;
  static final byte TRAILING_VALUES_MARKER = 1;
  static final int HAS_OLD_VALUE = 1;
  static final int HAS_NEW_VALUE = 2;
  static final int HAS_NEW_NULL = 4;
  static final int ORIGIN_SHIFT = 3;

  private static final int INITIAL_CAPACITY = 96;
  private static final int INITIAL_VALUE_CAPACITY = 32;

  private final ByteArrayList output = new ByteArrayList(INITIAL_CAPACITY);
  private final ByteArrayList values = new ByteArrayList(INITIAL_VALUE_CAPACITY);
  private final long writePosition;
  private long previousTime;

  HistoryWriter(long writePosition, long insertTime) {
    this.writePosition = writePosition;
    previousTime = insertTime;
  }

  Value packRow(
      long changePosition,
      long insertPosition,
      boolean isInsertedByClient,
      List<HistoryRecord.Write> writes,
      List<CellEntry> cells) {
    int featureBits = 0;
    for (CellEntry cell : cells) {
      featureBits |= CellRecord.getFeatureBits(cell);
    }

    writeVarint(writePosition);
    writePosition(changePosition);
    writeVarint(featureBits);
    writeVarint(insertPosition);
    writeVarint(previousTime);
    writeVarint(isInsertedByClient ? 1 : 0);
    writeVarint(writes.size());
    for (HistoryRecord.Write write : writes) {
      writePosition(write.position());
      writeBytes(write.columns().toByteArray());
    }
    writeVarint(cells.size());
    for (CellEntry cell : cells) {
      writeCell(cell);
    }
    int structureSize = output.size();
    output.add(TRAILING_VALUES_MARKER);
    writeVarint(structureSize);
    int headerSize = output.size() - structureSize;
    byte[] packed = new byte[output.size() + values.size()];
    output.getElements(structureSize, packed, 0, headerSize);
    output.getElements(0, packed, headerSize, structureSize);
    values.getElements(0, packed, output.size(), values.size());
    return Value.wrap(packed);
  }

  private void writeCell(CellEntry cell) {
    writeVarint(cell.column());
    writePosition(cell.changePosition());
    writePosition(cell.replacedWritePosition());
    writeBytes(cell.otherFields().toByteArray());
    List<CellChange> changes = cell.changes();
    writeVarint(changes.size());
    for (int i = 0; i < changes.size(); i++) {
      CellChange change = changes.get(i);
      writeChange(
          change, i == 0 || Objects.equals(change.newValue(), changes.get(i - 1).oldValue()));
    }
  }

  private void writeChange(CellChange change, boolean isNewValueImplied) {
    Value oldValue = change.oldValue();
    Value newValue = change.newValue();
    writeVarint(
        (CellRecord.ORIGINS.indexOf(change.origin()) << ORIGIN_SHIFT)
            | (oldValue != null ? HAS_OLD_VALUE : 0)
            | (isNewValueImplied ? 0 : newValue != null ? HAS_NEW_VALUE : HAS_NEW_NULL));
    if (oldValue != null) {
      writeValue(oldValue);
    }
    if (!isNewValueImplied && newValue != null) {
      writeValue(newValue);
    }
    writeVarint(CodedOutputStream.encodeZigZag64(change.time() - previousTime));
    previousTime = change.time();
  }

  private void writePosition(long position) {
    writeVarint(position == 0 ? 0 : 1 + CodedOutputStream.encodeZigZag64(writePosition - position));
  }

  private void writeValue(Value value) {
    writeVarint(value.getLength());
    values.addElements(values.size(), value.getBytes());
  }

  private void writeBytes(byte[] bytes) {
    writeVarint(bytes.length);
    output.addElements(output.size(), bytes);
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
