package dev.fdrepair.repair.verify;

import dev.fdrepair.repair.wire.MessageReader;
import dev.fdrepair.repair.wire.MessageWriter;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Adjacent records of one partition, as a view of a larger array. */
record Chunk(byte[] bytes, int offset, int length, int recordCount) {
  /**
   * Sorts records by chunk.
   *
   * @param offsets each record's offset in {@code records}, followed by the end offset
   */
  static List<Chunk> sortRecords(
      MessageWriter records, int[] offsets, int[] chunkIndexes, int chunkCount) {
    int[] lengths = new int[chunkCount];
    int[] recordCounts = new int[chunkCount];
    for (int i = 0; i < chunkIndexes.length; i++) {
      lengths[chunkIndexes[i]] += offsets[i + 1] - offsets[i];
      recordCounts[chunkIndexes[i]]++;
    }
    byte[] sorted = new byte[records.getSize()];
    int[] positions = new int[chunkCount + 1];
    List<Chunk> chunks = new ArrayList<>(chunkCount);
    for (int chunk = 0; chunk < chunkCount; chunk++) {
      chunks.add(new Chunk(sorted, positions[chunk], lengths[chunk], recordCounts[chunk]));
      positions[chunk + 1] = positions[chunk] + lengths[chunk];
    }
    for (int i = 0; i < chunkIndexes.length; i++) {
      int length = offsets[i + 1] - offsets[i];
      records.copyBytes(offsets[i], sorted, positions[chunkIndexes[i]], length);
      positions[chunkIndexes[i]] += length;
    }
    return chunks;
  }

  /** Returns the message to {@code owner}, which joins all batches' chunks of each partition. */
  static byte[] encodeMessage(List<List<Chunk>> chunksByBatch, int owner) {
    int firstChunk = owner * KeyRange.PARTITION_COUNT;
    var header = new MessageWriter();
    List<Chunk> parts = new ArrayList<>();
    int bodyLength = 0;
    for (int index = firstChunk; index < firstChunk + KeyRange.PARTITION_COUNT; index++) {
      int length = 0;
      int recordCount = 0;
      for (List<Chunk> chunks : chunksByBatch) {
        parts.add(chunks.get(index));
        length += parts.getLast().length;
        recordCount += parts.getLast().recordCount;
      }
      header.writeVarint(length);
      header.writeVarint(recordCount);
      bodyLength += length;
    }
    ByteBuffer message =
        ByteBuffer.allocate(header.getSize() + bodyLength).put(header.toByteArray());
    parts.forEach(part -> message.put(part.bytes, part.offset, part.length));
    return message.array();
  }

  /** Returns the chunk of {@code partition} in a message. */
  static Chunk findPartition(byte[] message, int partition) {
    var header = new MessageReader(message);
    int[] lengths = new int[KeyRange.PARTITION_COUNT];
    int[] recordCounts = new int[KeyRange.PARTITION_COUNT];
    for (int i = 0; i < lengths.length; i++) {
      lengths[i] = header.readInt();
      recordCounts[i] = header.readInt();
    }
    int offset = header.getPosition() + Arrays.stream(lengths, 0, partition).sum();
    return new Chunk(message, offset, lengths[partition], recordCounts[partition]);
  }
}
