package dev.fdrepair.repair.inference.statistics;

import dev.fdrepair.core.Hashes;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.core.table.RowBatch;
import dev.fdrepair.repair.table.WorkingTable;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;

/** This worker's part of a uniform sample of the table's rows, selected by primary key hash. */
public final class RowSample {
  /** The expected size of the sample over all workers. */
  static final int MAX_SIZE = 4096;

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
    long maxKeyHash =
        tableRowCount <= MAX_SIZE ? -1 : (Long.divideUnsigned(-1, tableRowCount) + 1) * MAX_SIZE;
    List<SampledRow> rows = new ArrayList<>();
    for (int row : batch.findRowsByKeyHash(maxKeyHash)) {
      if (!batch.getDeletedRows().get(row)) {
        long rank = Math.unsignedMultiplyHigh(hashKey(table, firstRow + row), tableRowCount);
        if (rank < MAX_SIZE) {
          rows.add(new SampledRow(firstRow + row, rank));
        }
      }
    }
    return rows;
  }

  private static long hashKey(WorkingTable table, int row) {
    long hash = 0;
    for (int column : table.getSchema().keyColumns()) {
      byte[] cell = Objects.requireNonNull(table.getValue(row, column)).getBytes();
      hash = Hashes.combineHashes(hash, Hashes.PRIMARY_KEY_HASHER.hashBytesToLong(cell));
    }
    return hash;
  }
}
