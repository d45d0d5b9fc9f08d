package dev.fdrepair.repair.verify;

import dev.fdrepair.core.memory.MemoryAccount;
import dev.fdrepair.core.table.RowBatch;
import java.util.BitSet;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** Encodes one record for each of a scope's groups in a batch. */
final class BatchCursor implements RecordSource.Cursor {
  private final TupleLayout layout;
  private final BatchGroups groups;
  private final RowBatch batch;
  private final MemoryAccount senderMemory;
  private final ByteOutput tuple = new ByteOutput();
  private final GroupRecord record = new GroupRecord();
  private @Nullable TupleEncoder openEncoder;

  BatchCursor(
      RowBatch batch, TupleLayout layout, BatchGroups workspace, MemoryAccount senderMemory) {
    this.layout = layout;
    groups = workspace;
    groups.groupRows(batch, layout.scope());
    groups.compareDependents(batch, layout.scope());
    this.batch = batch;
    this.senderMemory = senderMemory;
  }

  @Override
  public boolean writeBlock(RecordSource.Sink output) {

    if (openEncoder == null) {
      openEncoder =
          new TupleEncoder(batch, layout, selectRows(output.findKeyFilter()), senderMemory);
    }
    TupleEncoder encoder = openEncoder;
    int keyCount = layout.scope().getKeyColumns().size();
    int cellCount = layout.columns().size();
    for (int byteCount = 0; byteCount < BLOCK_BYTES; byteCount += tuple.getSize()) {
      if (!encoder.advanceRow()) {
        return false;
      }
      writeKey(encoder);
      int keyLength = tuple.getSize();
      encoder.writeCells(keyCount, cellCount, tuple);
      record.setTuple(tuple, keyLength);
      groups.copyCounts(encoder.getRow(), record);
      output.addRecord(record);
    }
    return true;
  }

  /** A scope that exceeds the memory is read several times, each time for some of its keys. */
  private BitSet selectRows(@Nullable LongPredicate keyFilter) {
    BitSet rows = groups.findFirstRows();
    if (keyFilter == null) {
      return rows;
    }
    var selectedRows = new BitSet();
    var keyEncoder = new TupleEncoder(batch, layout.withoutDependents(), rows, senderMemory);
    while (keyEncoder.advanceRow()) {
      writeKey(keyEncoder);
      record.setTuple(tuple, tuple.getSize());
      if (keyFilter.test(record.keyHash)) {
        selectedRows.set(keyEncoder.getRow());
      }
    }
    return selectedRows;
  }

  private void writeKey(TupleEncoder encoder) {
    tuple.clear();
    tuple.writeVarint(layout.scope().index());
    encoder.writeCells(0, layout.scope().getKeyColumns().size(), tuple);
    tuple.padToByte();
  }
}
