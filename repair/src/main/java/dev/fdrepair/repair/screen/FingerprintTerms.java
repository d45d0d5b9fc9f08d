package dev.fdrepair.repair.screen;

import com.google.common.primitives.Ints;
import dev.fdrepair.core.table.RowBatch;
import dev.fdrepair.core.table.RowHashes;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * The terms whose sum is a projection's fingerprint in one batch.
 *
 * @param rowHashes the stored sums to start from, or null to start from 0
 */
record FingerprintTerms(
    @Nullable RowHashes rowHashes, int[] addedColumns, int[] subtractedColumns) {
  /** The cost of decoding and hashing a dictionary entry, relative to reading a row's code. */
  private static final int ENTRY_COST = 10;

  /** Starts from the batch's stored hashes if they have the same seed and save work. */
  static FingerprintTerms chooseTerms(Projection projection, RowBatch batch, long seed) {
    BitSet columns = projection.getColumns();
    RowHashes rowHashes = batch.getRowHashes();
    if (rowHashes != null && rowHashes.getSeed() == seed) {
      int[] added = subtractColumns(columns, rowHashes.getColumns());
      int[] subtracted = subtractColumns(rowHashes.getColumns(), columns);
      if (estimateCost(batch, Ints.concat(added, subtracted))
          < estimateCost(batch, columns.stream().toArray())) {
        return new FingerprintTerms(rowHashes, added, subtracted);
      }
    }
    return new FingerprintTerms(null, columns.stream().toArray(), new int[0]);
  }

  private static int[] subtractColumns(BitSet columns, BitSet removedColumns) {
    return columns.stream().filter(column -> !removedColumns.get(column)).toArray();
  }

  private static long estimateCost(RowBatch batch, int[] columns) {
    long cost = 0;
    for (int column : columns) {
      cost += batch.getRowCount() + (long) ENTRY_COST * batch.getColumn(column).getDictionarySize();
    }
    return cost;
  }
}
