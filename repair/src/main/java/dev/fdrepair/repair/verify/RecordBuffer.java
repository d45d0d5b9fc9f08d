package dev.fdrepair.repair.verify;

import static dev.fdrepair.repair.verify.PartitionRange.PARTITION_COUNT;

import dev.fdrepair.core.Hashes;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The records that one thread encodes for one round. A <em>chunk</em> is the records of one owner
 * and partition, and has the index {@code owner * PARTITION_COUNT + partition}.
 */
final class RecordBuffer implements RecordSource.Sink {
  private final ByteOutput records = new ByteOutput();
  private final IntArrayList endOffsets = new IntArrayList();
  private final IntArrayList chunksOfRecords = new IntArrayList();
  private final int[] chunkSizes;
  private final int[] chunkOffsets;
  private PartitionRange range = PartitionRange.ALL;

  RecordBuffer(int workerCount) {
    chunkSizes = new int[workerCount * PARTITION_COUNT];
    chunkOffsets = new int[chunkSizes.length];
  }

  /** Empties the buffer, which then discards the records outside {@code roundRange}. */
  void startRound(PartitionRange roundRange) {
    range = roundRange;
    records.clear();
    endOffsets.clear();
    chunksOfRecords.clear();
    Arrays.fill(chunkSizes, 0);
  }

  @Override
  public void addRecord(GroupRecord record) {
    int chunk = Hashes.getBucket(record.keyHash, chunkSizes.length);
    if (range.containsPartition(chunk % PARTITION_COUNT)) {
      int start = records.getSize();
      record.writeTo(records);
      endOffsets.add(records.getSize());
      chunksOfRecords.add(chunk);
      chunkSizes[chunk] += records.getSize() - start;
    }
  }

  @Override
  public @Nullable LongPredicate findKeyFilter() {
    return range.equals(PartitionRange.ALL)
        ? null
        : keyHash ->
            range.containsPartition(Hashes.getBucket(keyHash, chunkSizes.length) % PARTITION_COUNT);
  }

  int getSize() {
    return records.getSize();
  }

  int getChunkSize(int chunk) {
    return chunkSizes[chunk];
  }

  /** Sets where {@link #copyRecords} puts this buffer's part of a chunk in the owner's message. */
  void setChunkOffset(int chunk, int offset) {
    chunkOffsets[chunk] = offset;
  }

  void copyRecords(byte[][] messagesByOwner) {
    int start = 0;
    for (int i = 0; i < endOffsets.size(); i++) {
      int chunk = chunksOfRecords.getInt(i);
      int length = endOffsets.getInt(i) - start;
      byte[] message = messagesByOwner[chunk / PARTITION_COUNT];
      System.arraycopy(records.getBytes(), start, message, chunkOffsets[chunk], length);
      chunkOffsets[chunk] += length;
      start += length;
    }
  }
}
