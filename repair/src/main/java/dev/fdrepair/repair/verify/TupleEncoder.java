package dev.fdrepair.repair.verify;

import dev.fdrepair.core.table.ColumnVector;
import dev.fdrepair.repair.wire.MessageWriter;
import java.util.Arrays;
import java.util.List;

/**
 * Encodes the cells of each group's first row, in group order. It decodes a block of groups one
 * column at a time, which reads each dictionary sequentially and allocates nothing per cell.
 */
final class TupleEncoder {
  private static final int BLOCK_GROUP_COUNT = 512;

  private final List<BatchGroups.GroupColumn> columns;
  private final MessageWriter[] tuples = new MessageWriter[BLOCK_GROUP_COUNT];
  private final int[] codes = new int[BLOCK_GROUP_COUNT];
  private int nextGroup;

  TupleEncoder(List<BatchGroups.GroupColumn> columns) {
    this.columns = columns;
    Arrays.setAll(tuples, _ -> new MessageWriter());
  }

  byte[] encodeNextGroup() {
    if (nextGroup % BLOCK_GROUP_COUNT == 0) {
      columns.forEach(this::appendColumn);
    }
    return tuples[nextGroup++ % BLOCK_GROUP_COUNT].drainBytes();
  }

  private void appendColumn(BatchGroups.GroupColumn column) {
    int groupCount = Math.min(BLOCK_GROUP_COUNT, column.firstCodes().length - nextGroup);
    System.arraycopy(column.firstCodes(), nextGroup, codes, 0, groupCount);
    column.vector().visitValues(codes, groupCount, this::appendCell);
  }

  /** Uses the format of {@link MessageWriter#writeValue}. */
  private void appendCell(int index, byte[] bytes, int offset, int length) {
    tuples[index].writeVarint(codes[index] == ColumnVector.NULL_CODE ? 0 : length + 1L);
    tuples[index].writeRawBytes(bytes, offset, length);
  }
}
