package dev.fdrepair.repair.check;

import dev.fdrepair.core.rules.Rule;
import dev.fdrepair.core.table.ColumnVector;
import dev.fdrepair.core.table.RowBatch;
import dev.fdrepair.repair.table.RowCells;
import dev.fdrepair.repair.table.Snapshot;
import dev.fdrepair.repair.table.WorkingTable;
import java.util.BitSet;
import java.util.List;

/** Counts the snapshot rows of one worker that are in a group of a rule. */
final class ApplicableRows {
  private static final int CHUNK_ROW_COUNT = 4096;

  private ApplicableRows() {}

  /** Returns the exact count, or stops early with a lower bound of at least {@code limit}. */
  static long countRows(WorkingTable table, Rule rule, long limit) {
    Snapshot snapshot = table.getSnapshot();
    long rowCount = 0;
    for (int batchIndex = 0; batchIndex < snapshot.getBatchCount(); batchIndex++) {
      RowBatch batch = snapshot.getBatch(batchIndex);
      for (int start = 0;
          start < batch.getRowCount() && rowCount < limit;
          start += CHUNK_ROW_COUNT) {
        BitSet rows = findNonNullRows(batch, start, rule.determinant());
        rowCount += countMatchingRows(table, rule, snapshot.getFirstRow(batchIndex) + start, rows);
      }
    }
    return rowCount;
  }

  /** Returns the offsets from {@code start} of a chunk's live rows without NULL in the columns. */
  private static BitSet findNonNullRows(RowBatch batch, int start, List<Integer> columns) {
    int[] codes = new int[Math.min(CHUNK_ROW_COUNT, batch.getRowCount() - start)];
    BitSet rows = batch.getDeletedRows().get(start, start + codes.length);
    rows.flip(0, codes.length);
    for (int column : columns) {
      batch.getColumn(column).readCodes(start, codes.length, codes);
      for (int i = 0; i < codes.length; i++) {
        if (codes[i] == ColumnVector.NULL_CODE) {
          rows.clear(i);
        }
      }
    }
    return rows;
  }

  private static long countMatchingRows(
      WorkingTable table, Rule rule, int firstRow, BitSet offsets) {
    boolean hasIgnoredValues =
        table.getRuleSet().ignoredValues().stream()
            .anyMatch(ignored -> rule.determinant().contains(ignored.column()));
    if (!hasIgnoredValues && rule.conditions().isEmpty()) {
      return offsets.cardinality();
    }
    return offsets.stream().filter(offset -> isInGroup(table, rule, firstRow + offset)).count();
  }

  private static boolean isInGroup(WorkingTable table, Rule rule, int row) {
    RowCells cells = column -> table.getSnapshot().getValue(row, column);
    return table.getKey(cells, rule.determinant(), rule.conditions()) != null;
  }
}
