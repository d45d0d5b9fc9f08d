package dev.fdrepair.storage.merge;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.fdrepair.storage.proto.StoredCellWrite;
import dev.fdrepair.storage.proto.StoredRowDelta;
import dev.fdrepair.storage.segment.PrimaryKey;

/** How a memtable holds the writes of one key. Immutable. */
sealed interface MemtableRow permits RowWrites, PackedPut, MemtableRow.Packed {
  RowWrites getWrites();

  long estimateHeapBytes();

  /**
   * Takes about a tenth of the heap of short cells, and is decoded at each access. A replica cannot
   * refuse the entries of its log, and the next compaction may come after all of them.
   *
   * @param bytes a {@link StoredRowDelta} whose cells' stamps are relative to its first put
   */
  record Packed(ByteString bytes) implements MemtableRow {
    private static final int OVERHEAD_BYTES = 56;

    static MemtableRow packWrites(RowWrites writes, PrimaryKey key) {
      if (PackedPut.isSinglePut(writes)) {
        return new PackedPut(writes);
      }
      return new Packed(
          shiftStamps(writes.encodeWrites(key).toBuilder().clearKey(), -1).toByteString());
    }

    @Override
    public RowWrites getWrites() {
      try {
        return RowWrites.decodeWrites(shiftStamps(StoredRowDelta.newBuilder().mergeFrom(bytes), 1));
      } catch (InvalidProtocolBufferException failure) {
        throw new IllegalStateException("a packed memtable row is malformed", failure);
      }
    }

    @Override
    public long estimateHeapBytes() {
      return (long) OVERHEAD_BYTES + bytes.size();
    }

    private static StoredRowDelta shiftStamps(StoredRowDelta.Builder row, int sign) {
      long positionShift = sign * row.getFirstPutPosition();
      long timeShift = sign * row.getFirstPutTime();
      for (StoredCellWrite.Builder cell : row.getCellsBuilderList()) {
        cell.setPosition(cell.getPosition() + positionShift)
            .setLastPosition(cell.getLastPosition() + positionShift)
            .setTime(cell.getTime() + timeShift);
      }
      return row.build();
    }
  }
}
