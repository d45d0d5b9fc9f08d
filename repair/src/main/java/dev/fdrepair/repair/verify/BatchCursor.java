package dev.fdrepair.repair.verify;

import dev.fdrepair.core.memory.MemoryAccount;
import dev.fdrepair.core.table.RowBatch;

/** Encodes one record for each of a scope's groups in a batch. */
final class BatchCursor implements RecordSource.Cursor {
  private final TupleLayout layout;
  private final BatchGroups groups;
  private final TupleEncoder encoder;
  private final ByteOutput tuple = new ByteOutput();
  private final GroupRecord record = new GroupRecord();

  BatchCursor(
      RowBatch batch, TupleLayout layout, BatchGroups workspace, MemoryAccount senderMemory) {
    this.layout = layout;
    groups = workspace;
    groups.groupRows(batch, layout.scope());
    groups.compareDependents(batch, layout.scope());
    encoder = new TupleEncoder(batch, layout, groups.findFirstRows(), senderMemory);
  }

  @Override
  public boolean writeBlock(RecordSource.Sink output) {

    int keyCount = layout.scope().getKeyColumns().size();
    int cellCount = layout.columns().size();
    for (int byteCount = 0; byteCount < BLOCK_BYTES; byteCount += tuple.getSize()) {
      if (!encoder.advanceRow()) {
        return false;
      }
      tuple.clear();
      tuple.writeVarint(layout.scope().index());
      encoder.writeCells(0, keyCount, tuple);
      tuple.padToByte();
      int keyLength = tuple.getSize();
      encoder.writeCells(keyCount, cellCount, tuple);
      record.setTuple(tuple, keyLength);
      groups.copyCounts(encoder.getRow(), record);
      output.addRecord(record);
    }
    return true;
  }
}
