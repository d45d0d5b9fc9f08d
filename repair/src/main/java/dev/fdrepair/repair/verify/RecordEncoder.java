package dev.fdrepair.repair.verify;

import dev.fdrepair.core.table.ColumnVector;
import dev.fdrepair.core.table.RowBatch;
import dev.fdrepair.repair.wire.MessageWriter;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;

/**
 * Encodes one record for each group of a batch, a key range at a time. Between ranges it retains 12
 * bytes per group. It decodes a block of groups one column at a time, which allocates nothing per
 * cell. One thread uses it at a time.
 */
final class RecordEncoder {
  private static final int BLOCK_GROUP_COUNT = 128;
  private static final byte[] EMPTY_BIT_SET = {};

  private final List<ColumnVector> keyColumns;
  private final List<ColumnVector> dependents;
  private final int estimatedRecordBytes;
  private final int[] firstRows;
  private final int[] rowCounts;
  private final int[] keyHashes;
  private final List<BitSet> mixedGroupsByDependent;
  private final BitSet mixedGroups = new BitSet();
  private final int[] blockRows = new int[BLOCK_GROUP_COUNT];
  private final int[] codes = new int[BLOCK_GROUP_COUNT];

  RecordEncoder(
      RowBatch batch,
      BatchGroups groups,
      List<Integer> keyColumns,
      List<Integer> dependents,
      int estimatedRecordBytes) {
    this.keyColumns = keyColumns.stream().map(batch::getColumn).toList();
    this.dependents = dependents.stream().map(batch::getColumn).toList();
    this.estimatedRecordBytes = estimatedRecordBytes;
    firstRows = groups.getFirstRows();
    rowCounts = groups.countRows();
    keyHashes = groups.hashKeys(keyColumns);
    mixedGroupsByDependent = dependents.stream().map(groups::findMixedGroups).toList();
    mixedGroupsByDependent.forEach(mixedGroups::or);
  }

  /** Returns the records of the groups in {@code range}, by chunk index. */
  List<Chunk> encodeRange(KeyRange range) {
    var groups = new IntArrayList();
    var chunkIndexes = new IntArrayList();
    for (int group = 0; group < keyHashes.length; group++) {
      if (range.containsHash(keyHashes[group])) {
        groups.add(group);
        chunkIndexes.add(range.getChunkIndex(keyHashes[group]));
      }
    }
    var records = new MessageWriter(groups.size() * estimatedRecordBytes);
    int[] offsets = writeRecords(groups.toIntArray(), records);
    return Chunk.sortRecords(records, offsets, chunkIndexes.toIntArray(), range.getChunkCount());
  }

  /** Returns the records' offsets, followed by the end offset. */
  private int[] writeRecords(int[] groups, MessageWriter output) {
    MessageWriter[] keys = createTupleWriters();
    MessageWriter[] values = createTupleWriters();
    int[] offsets = new int[groups.length + 1];
    for (int start = 0; start < groups.length; start += BLOCK_GROUP_COUNT) {
      int groupCount = Math.min(BLOCK_GROUP_COUNT, groups.length - start);
      for (int i = 0; i < groupCount; i++) {
        blockRows[i] = firstRows[groups[start + i]];
      }
      encodeTuples(keyColumns, groupCount, keys);
      encodeTuples(dependents, groupCount, values);
      for (int i = 0; i < groupCount; i++) {
        writeRecord(groups[start + i], keys[i], values[i], output);
        offsets[start + i + 1] = output.getSize();
      }
    }
    return offsets;
  }

  private static MessageWriter[] createTupleWriters() {
    return Stream.generate(MessageWriter::new)
        .limit(BLOCK_GROUP_COUNT)
        .toArray(MessageWriter[]::new);
  }

  /** Writes the cells in the format of {@link MessageWriter#writeValue}. */
  private void encodeTuples(List<ColumnVector> columns, int groupCount, MessageWriter[] tuples) {
    for (MessageWriter tuple : tuples) {
      tuple.clear();
    }
    for (ColumnVector column : columns) {
      column.gatherCodes(blockRows, groupCount, codes);
      column.visitValues(
          codes,
          groupCount,
          (i, bytes, offset, length) -> {
            tuples[i].writeVarint(codes[i] == ColumnVector.NULL_CODE ? 0 : length + 1L);
            tuples[i].writeRawBytes(bytes, offset, length);
          });
    }
  }

  private void writeRecord(
      int group, MessageWriter key, MessageWriter values, MessageWriter output) {
    output.writeByteString(key);
    output.writeByteString(values);
    output.writeByteString(mixedGroups.get(group) ? encodeMixedDependents(group) : EMPTY_BIT_SET);
    output.writeVarint(rowCounts[group]);
  }

  private byte[] encodeMixedDependents(int group) {
    var mixedDependents = new BitSet();
    for (int i = 0; i < dependents.size(); i++) {
      mixedDependents.set(i, mixedGroupsByDependent.get(i).get(group));
    }
    return mixedDependents.toByteArray();
  }
}
