package dev.fdrepair.storage.delta;

import dev.fdrepair.core.table.CellHasher;
import dev.fdrepair.core.table.ColumnVector;
import dev.fdrepair.core.table.RowSets;
import java.util.List;
import java.util.stream.IntStream;

/** The sum of the hashes of the cells that some deltas put in place of those of one column. */
public final class OverlayHash {
  private long hashSum;
  private int[] replacedRows = {};

  private OverlayHash() {}

  /** Applies {@code deltas}, the oldest first, to {@code original}. */
  public static OverlayHash hashDeltas(
      ColumnVector original, List<ChangedCells> deltas, CellHasher hasher) {
    var result = new OverlayHash();
    ColumnVector vector = original;
    for (ChangedCells cells : deltas) {
      int[] rows = cells.listRows();
      int[] newRows = RowSets.subtractRows(rows, result.replacedRows);
      result.hashSum +=
          hasher.sumHashes(cells.getValues(), IntStream.range(0, rows.length).toArray())
              - hasher.sumHashes(vector, RowSets.subtractRows(rows, newRows));
      result.replacedRows = RowSets.mergeRows(result.replacedRows, newRows);
      vector = cells.applyTo(vector);
    }
    return result;
  }

  /**
   * Returns the sum of the hashes of all cells under these deltas, less that under {@code other}.
   * It reads no cell of {@code original} that both replace, because its two terms cancel.
   */
  public long computeDifference(OverlayHash other, ColumnVector original, CellHasher hasher) {
    return hashSum
        - other.hashSum
        - hasher.sumHashes(original, RowSets.subtractRows(replacedRows, other.replacedRows))
        + hasher.sumHashes(original, RowSets.subtractRows(other.replacedRows, replacedRows));
  }
}
