package dev.fdrepair.repair.verify;

import dev.fdrepair.core.table.ColumnVector;
import dev.fdrepair.repair.wire.MessageWriter;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;

/**
 * Encodes one record for each group of a batch. It decodes a block of groups one column at a time,
 * which reads each dictionary sequentially and allocates nothing per cell. One thread owns it.
 */
final class RecordEncoder {
  private static final int BLOCK_GROUP_COUNT = 128;
  private static final byte[] EMPTY_BIT_SET = {};

  private final List<BatchGroups.GroupColumn> keyColumns;
  private final List<BatchGroups.GroupColumn> dependents;
  private final int[] rowCounts;
  private final BitSet mixedGroups = new BitSet();
  private final int[] codes = new int[BLOCK_GROUP_COUNT];

  RecordEncoder(BatchGroups groups, List<Integer> keyColumns, List<Integer> dependents) {
    this.keyColumns = keyColumns.stream().map(groups::readColumn).toList();
    this.dependents = dependents.stream().map(groups::readColumn).toList();
    this.dependents.forEach(column -> mixedGroups.or(column.mixedGroups()));
    rowCounts = groups.countRows();
  }

  /** Appends the records in group order, and returns their offsets followed by the end offset. */
  int[] writeRecords(MessageWriter output) {
    MessageWriter[] keys = createTupleWriters();
    MessageWriter[] values = createTupleWriters();
    int[] offsets = new int[rowCounts.length + 1];
    for (int start = 0; start < rowCounts.length; start += BLOCK_GROUP_COUNT) {
      int groupCount = Math.min(BLOCK_GROUP_COUNT, rowCounts.length - start);
      encodeTuples(keyColumns, start, groupCount, keys);
      encodeTuples(dependents, start, groupCount, values);
      for (int i = 0; i < groupCount; i++) {
        writeRecord(start + i, keys[i], values[i], output);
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
  private void encodeTuples(
      List<BatchGroups.GroupColumn> columns,
      int firstGroup,
      int groupCount,
      MessageWriter[] tuples) {
    for (MessageWriter tuple : tuples) {
      tuple.clear();
    }
    for (BatchGroups.GroupColumn column : columns) {
      System.arraycopy(column.firstCodes(), firstGroup, codes, 0, groupCount);
      column
          .vector()
          .visitValues(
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
      mixedDependents.set(i, dependents.get(i).mixedGroups().get(group));
    }
    return mixedDependents.toByteArray();
  }
}
