package dev.fdrepair.repair.verify;

import static dev.fdrepair.repair.verify.PartitionRange.PARTITION_COUNT;

import dev.fdrepair.repair.wire.MessageReader;
import java.util.Arrays;
import java.util.List;

/** What one worker sends to one owner in a round, in this package's format. Immutable. */
final class RoundMessage {
  /**
   * The sender's state, which is the same in all its messages of a round.
   *
   * @param hasMore whether the sender needs another round
   * @param endPartition the end of the partitions that fit in the sender's memory
   */
  record Status(boolean hasMore, int endPartition) {}

  private final byte[] bytes;
  private final Status status;
  private final int[] partitionOffsets = new int[PARTITION_COUNT + 1];

  RoundMessage(byte[] bytes) {
    this.bytes = bytes;
    var header = new MessageReader(bytes);
    status = new Status(header.readInt() != 0, header.readInt());
    for (int partition = 0; partition < PARTITION_COUNT && header.hasRemaining(); partition++) {
      partitionOffsets[partition + 1] = header.readInt();
    }
    partitionOffsets[0] = header.getPosition();
    for (int partition = 0; partition < PARTITION_COUNT; partition++) {
      partitionOffsets[partition + 1] += partitionOffsets[partition];
    }
  }

  /** Returns the message to {@code owner}, which {@link RecordBuffer#copyRecords} completes. */
  static byte[] allocateMessage(int owner, Status status, List<RecordBuffer> buffers) {
    int firstChunk = owner * PARTITION_COUNT;
    int[] sizes = new int[PARTITION_COUNT];
    for (RecordBuffer buffer : buffers) {
      Arrays.setAll(sizes, i -> sizes[i] + buffer.getChunkSize(firstChunk + i));
    }
    var header = new ByteOutput();
    header.writeVarint(status.hasMore() ? 1 : 0);
    header.writeVarint(status.endPartition());
    if (Arrays.stream(sizes).sum() > 0) {
      Arrays.stream(sizes).forEach(header::writeVarint);
    }
    int offset = header.getSize();
    for (int chunk = firstChunk; chunk < firstChunk + PARTITION_COUNT; chunk++) {
      for (RecordBuffer buffer : buffers) {
        buffer.setChunkOffset(chunk, offset);
        offset += buffer.getChunkSize(chunk);
      }
    }
    return Arrays.copyOf(header.getBytes(), offset);
  }

  Status getStatus() {
    return status;
  }

  byte[] getBytes() {
    return bytes;
  }

  /** Returns where the records of {@code partition} start, which is where its predecessor's end. */
  int getPartitionOffset(int partition) {
    return partitionOffsets[partition];
  }
}
