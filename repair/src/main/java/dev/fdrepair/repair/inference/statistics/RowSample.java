package dev.fdrepair.repair.inference.statistics;

import dev.fdrepair.core.Hashes;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.core.table.ColumnVector;
import dev.fdrepair.core.table.RowBatch;
import dev.fdrepair.repair.table.WorkingTable;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** This worker's part of a uniform sample of the table's rows, selected by primary key hash. */
public final class RowSample {
  /** The expected size of the sample over all workers. */
  static final int MAX_SIZE = 4096;

  private static final long HASH_SEED = 0x5A3B1E;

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
    long[] hashes = hashKeys(batch, table.getSchema().keyColumns());
    List<SampledRow> rows = new ArrayList<>();
    for (int row = 0; row < hashes.length; row++) {
      long rank = Math.unsignedMultiplyHigh(hashes[row], tableRowCount);
      if (rank < MAX_SIZE && !batch.getDeletedRows().get(row)) {
        rows.add(new SampledRow(firstRow + row, rank));
      }
    }
    return rows;
  }

  private static long[] hashKeys(RowBatch batch, List<Integer> keyColumns) {
    long[] hashes = new long[batch.getRowCount()];
    int[] codes = new int[batch.getRowCount()];
    for (int column : keyColumns) {
      ColumnVector vector = batch.getColumn(column);
      long[] hashByCode = new long[vector.getDictionarySize()];
      vector.hashDictionary(HASH_SEED, hashByCode);
      vector.readCodes(0, codes.length, codes);
      for (int row = 0; row < hashes.length; row++) {
        hashes[row] = Hashes.combineHashes(hashes[row], hashByCode[codes[row]]);
      }
    }
    return hashes;
  }
}
