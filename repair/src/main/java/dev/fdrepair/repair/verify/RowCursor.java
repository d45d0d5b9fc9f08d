package dev.fdrepair.repair.verify;

import dev.fdrepair.core.memory.MemoryAccount;
import dev.fdrepair.core.table.RowBatch;
import java.util.BitSet;

/**
 * Encodes one record for each live row of a batch. The key is the whole tuple, so that the owner
 * deduplicates tuples, but the key cells of the layout's scope select the owner and the partition.
 */
final class RowCursor implements RecordSource.Cursor {
  /** The rows of a larger group are spread over all owners, so that it overloads none. */
  private static final int MAX_COLOCATED_GROUP_ROW_COUNT = 32;

  private final TupleLayout layout;
  private final BatchGroups groups;
  private final TupleEncoder encoder;
  private final ByteOutput tuple = new ByteOutput();
  private final GroupRecord record = new GroupRecord();

  RowCursor(RowBatch batch, TupleLayout layout, BatchGroups workspace, MemoryAccount senderMemory) {
    this.layout = layout;
    groups = workspace;
    groups.groupRows(batch, layout.scope());
    var liveRows = (BitSet) batch.getDeletedRows().clone();
    liveRows.flip(0, batch.getRowCount());
    encoder = new TupleEncoder(batch, layout, liveRows, senderMemory);
    record.rowCount = 1;
  }

  @Override
  public boolean writeBlock(RecordSource.Sink output) {

    int keyCount = layout.scope().getKeyColumns().size();
    int cellCount = layout.columns().size();
    for (int byteCount = 0; byteCount < BLOCK_BYTES; byteCount += tuple.getSize()) {
      if (!encoder.advanceRow()) {
        return false;
      }
      int groupRowCount = groups.getGroupRowCount(encoder.getRow());
      boolean isColocated = groupRowCount > 0 && groupRowCount <= MAX_COLOCATED_GROUP_ROW_COUNT;
      int hashedCellCount = isColocated ? keyCount : cellCount;
      tuple.clear();
      encoder.writeCells(0, hashedCellCount, tuple);
      int hashedBitCount = tuple.getBitCount();
      encoder.writeCells(hashedCellCount, cellCount, tuple);
      tuple.padToByte();
      record.setBytes(tuple.getBytes());
      record.keyLength = tuple.getSize();
      record.tupleLength = tuple.getSize();
      record.keyHash = Bits.hashBits(0, record.bytes, 0, hashedBitCount);
      output.addRecord(record);
    }
    return true;
  }
}
