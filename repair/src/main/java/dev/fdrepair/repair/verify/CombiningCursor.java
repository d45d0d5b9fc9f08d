package dev.fdrepair.repair.verify;

import dev.fdrepair.core.memory.MemoryAccount;
import dev.fdrepair.core.table.RowBatch;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Merges one scope's records of several batches before they are shipped. It flushes its table when
 * that exceeds a limit, and after the last batch.
 */
final class CombiningCursor implements RecordSource.Cursor {
  private final Iterator<RowBatch> batches;
  private final TupleLayout layout;
  private final BatchGroups workspace;
  private final long maxHeapBytes;
  private final MemoryAccount senderMemory;
  private final MemoryAccount memory;
  private final ByteOutput blockTuples = new ByteOutput();
  private final GroupRecord[] block = GroupTable.createBlock();
  private int blockRecordCount;
  private GroupTable table;
  private @Nullable BatchCursor batchCursor;
  private int flushedPageCount;

  CombiningCursor(
      List<RowBatch> batches,
      TupleLayout layout,
      BatchGroups workspace,
      long maxHeapBytes,
      MemoryAccount senderMemory) {
    this.senderMemory = senderMemory;
    memory = senderMemory.openChild();
    this.batches = batches.iterator();
    this.layout = layout;
    this.workspace = workspace;
    this.maxHeapBytes = maxHeapBytes;
    table = new GroupTable(_ -> layout);
  }

  @Override
  public boolean writeBlock(RecordSource.Sink output) {
    memory.resizeTo(table.getGroupCount() == 0 ? 0 : table.getHeapBytes());
    boolean hasInput = batchCursor != null || batches.hasNext();
    if (table.getGroupCount() > 0 && (!hasInput || table.getHeapBytes() > maxHeapBytes)) {
      flushPage(output);
      return true;
    }
    if (hasInput) {
      if (batchCursor == null) {
        batchCursor = new BatchCursor(batches.next(), layout, workspace, senderMemory);
      }
      batchCursor = batchCursor.writeBlock(this::bufferRecord) ? batchCursor : null;
      mergeBlock();
    }
    return hasInput;
  }

  private void bufferRecord(GroupRecord record) {
    block[blockRecordCount++].copyFrom(record, blockTuples);
    if (blockRecordCount == block.length) {
      mergeBlock();
    }
  }

  private void mergeBlock() {
    table.addRecords(block, blockRecordCount);
    blockRecordCount = 0;
    blockTuples.clear();
  }

  private void flushPage(RecordSource.Sink output) {
    table
        .getPages()
        .forEachRecord(
            flushedPageCount++,
            record -> {
              record.hashKey();
              output.addRecord(record);
            });
    if (flushedPageCount == table.getPages().getPageCount()) {
      table = new GroupTable(_ -> layout);
      flushedPageCount = 0;
    }
  }
}
