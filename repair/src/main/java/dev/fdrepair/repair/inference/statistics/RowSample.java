package dev.fdrepair.repair.inference.statistics;

import dev.fdrepair.core.Hashes;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.core.table.ColumnVector;
import dev.fdrepair.core.table.RowBatch;
import dev.fdrepair.repair.table.WorkingTable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** This worker's part of a uniform sample of the table's rows, selected by primary key hash. */
public final class RowSample {
  /** The expected size of the sample over all workers. */
  static final int MAX_SIZE = 4096;

  private static final long HASH_SEED = 0x5A3B1E;

  private static final int BLOCK_SIZE = 4096;

  private record SampledRow(int row, long rank) {}

  private final long tableRowCount;

  private final List<SampledRow> rows;

  private RowSample(long tableRowCount, List<SampledRow> rows) {
    this.tableRowCount = tableRowCount;

    this.rows = rows;
  }

  /** Samples this worker's rows of a table that has {@code tableRowCount} rows in all. */
  public static RowSample drawSample(WorkingTable table, long tableRowCount, Scheduler scheduler) {
    List<List<SampledRow>> rowsByBatch =
        scheduler.mapInParallel(
            IntStream.range(0, table.getSnapshot().getBatchCount()).boxed().toList(),
            index -> sampleBatch(table, index, tableRowCount));
    return new RowSample(tableRowCount, rowsByBatch.stream().flatMap(List::stream).toList());
  }

  public long getTableRowCount() {
    return tableRowCount;
  }

  /** Returns the local rows of a subsample whose expected size over all workers is {@code size}. */
  int[] getRows(long size) {
    return rows.stream().filter(row -> row.rank() < size).mapToInt(SampledRow::row).toArray();
  }

  private static List<SampledRow> sampleBatch(
      WorkingTable table, int batchIndex, long tableRowCount) {
    RowBatch batch = table.getSnapshot().getBatch(batchIndex);
    int firstRow = table.getSnapshot().getFirstRow(batchIndex);
    long[] hashes = new long[Math.min(BLOCK_SIZE, batch.getRowCount())];
    var hasher = new KeyHasher(batch, table.getSchema().keyColumns(), hashes.length);
    List<SampledRow> rows = new ArrayList<>();
    for (int start = 0; start < batch.getRowCount(); start += BLOCK_SIZE) {
      int size = Math.min(BLOCK_SIZE, batch.getRowCount() - start);
      hasher.hashKeys(start, size, hashes);
      for (int offset = 0; offset < size; offset++) {
        long rank = Math.unsignedMultiplyHigh(hashes[offset], tableRowCount);
        if (rank < MAX_SIZE && !batch.getDeletedRows().get(start + offset)) {
          rows.add(new SampledRow(firstRow + start + offset, rank));
        }
      }
    }
    return rows;
  }

  /** Hashes the primary keys of one block of a batch after another, in the same buffers. */
  private static final class KeyHasher {
    private final List<ColumnVector> columns;
    private final int[] codes;
    private final long[] cellHashes;

    KeyHasher(RowBatch batch, List<Integer> keyColumns, int blockSize) {
      columns = keyColumns.stream().map(batch::getColumn).toList();
      codes = new int[blockSize];
      cellHashes = new long[blockSize];
    }

    void hashKeys(int firstRow, int rowCount, long[] hashes) {
      Arrays.fill(hashes, 0);
      for (ColumnVector column : columns) {
        column.readCodes(firstRow, rowCount, codes);
        column.hashCodes(HASH_SEED, codes, rowCount, cellHashes);
        for (int offset = 0; offset < rowCount; offset++) {
          hashes[offset] = Hashes.combineHashes(hashes[offset], cellHashes[offset]);
        }
      }
    }
  }
}
