package dev.fdrepair.repair.verify;

import dev.fdrepair.core.table.RowBatch;
import java.util.Arrays;

/** Encodes one record for each group of a batch. It allocates nothing per record. */
final class BatchCursor implements RecordSource.Cursor {
  private static final int MAX_BLOCK_GROUP_COUNT = 256;

  private final TupleLayout layout;
  private final BatchGroups groups;
  private final ColumnEncoder[] encoders;
  private final int[] blockRows;
  private final ByteOutput tuple = new ByteOutput();
  private final GroupRecord record = new GroupRecord();
  private int nextGroup;

  /** {@code groups} has grouped {@code batch} for {@code layout}. */
  BatchCursor(RowBatch batch, TupleLayout layout, BatchGroups groups) {
    this.layout = layout;
    this.groups = groups;
    blockRows = new int[Math.min(MAX_BLOCK_GROUP_COUNT, groups.getGroupCount())];
    encoders = new ColumnEncoder[layout.columns().size()];
    Arrays.setAll(
        encoders,
        i ->
            new ColumnEncoder(
                batch.getColumn(layout.columns().get(i)),
                layout.codecs().get(i),
                groups.getGroupCount(),
                blockRows.length));
  }

  @Override
  public boolean writeBlock(RecordBuffer output) {
    int count = Math.min(blockRows.length, groups.getGroupCount() - nextGroup);
    for (int i = 0; i < count; i++) {
      blockRows[i] = groups.getFirstRow(nextGroup + i);
    }
    for (ColumnEncoder encoder : encoders) {
      encoder.loadBlock(blockRows, count);
    }
    int keyCount = layout.scope().getKeyColumns().size();
    for (int i = 0; i < count; i++) {
      assembleTuple(i, keyCount);
      groups.copyCounts(nextGroup++, record);
      output.addRecord(record);
    }
    return nextGroup < groups.getGroupCount();
  }

  private void assembleTuple(int index, int keyCount) {
    tuple.clear();
    tuple.writeVarint(layout.scope().index());
    int keyLength = 0;
    for (int cell = 0; cell < encoders.length; cell++) {
      encoders[cell].copyCell(index, tuple);
      keyLength = cell < keyCount ? tuple.getSize() : keyLength;
    }
    record.setTuple(tuple, keyLength);
  }
}
