package dev.fdrepair.repair.count.index;

import dev.fdrepair.repair.count.Grouping;
import dev.fdrepair.repair.count.codec.AggregateFormat;
import dev.fdrepair.repair.count.codec.TupleCursor;
import dev.fdrepair.repair.table.ChangeLog;
import java.util.Arrays;
import java.util.function.IntConsumer;

/**
 * The rows by which a pass's snapshot differs from an indexed one, under one grouping. A changed
 * row is in both arrays, which ascend.
 *
 * @param removedRows rows of the indexed snapshot
 * @param addedRows rows of the pass's snapshot
 */
record RowChanges(SnapshotDifference difference, int[] removedRows, int[] addedRows) {
  /** Visits the pass's row of {@code indexedRow}, unless that is deleted or changed. */
  void visitUnchangedRow(int indexedRow, IntConsumer rowVisitor) {
    if (Arrays.binarySearch(removedRows, indexedRow) < 0) {
      rowVisitor.accept(difference.findNewRow(indexedRow));
    }
  }

  /**
   * Visits the removed and the added tuples alternately, so that the two of one row are close, and
   * returns what they add to the checksum of the rows. A grouping without value columns has no
   * recheck, and gets 0.
   */
  long visitTuples(Grouping grouping, TupleChangeVisitor visitor) {
    CountContext newContext = difference.getNewContext();
    var removals =
        new ChangeCursor(
            difference.getOldContext(),
            grouping,
            difference.openOldCursor(grouping, removedRows),
            -1);
    var additions =
        new ChangeCursor(newContext, grouping, newContext.openCachedCursor(grouping, addedRows), 1);
    long checksum = 0;
    for (int i = 0; i < Math.max(removedRows.length, addedRows.length); i++) {
      checksum += removals.visitNextTuple(visitor) + additions.visitNextTuple(visitor);
    }
    return checksum;
  }

  /** Fills the cell cache for {@link #visitTuples}. */
  void loadCells(Grouping grouping) {
    var _ = difference.openOldCursor(grouping, removedRows);
    var _ = difference.getNewContext().openCachedCursor(grouping, addedRows);
  }

  private static final class ChangeCursor {
    private final CountContext context;
    private final Grouping grouping;
    private final AggregateFormat format;
    private final TupleCursor cursor;
    private final int sign;
    private final long[] aggregate;

    ChangeCursor(CountContext context, Grouping grouping, TupleCursor cursor, int sign) {
      this.context = context;
      this.grouping = grouping;
      format = new AggregateFormat(context.table().getRuleSet(), grouping);
      this.sign = sign;
      this.cursor = cursor;
      aggregate = new long[format.getWidth()];
    }

    /** Returns the checksum term of the next row, or 0 if there is none or it is in no group. */
    long visitNextTuple(TupleChangeVisitor visitor) {
      if (!cursor.advanceRow() || !cursor.encodeTuple(ChangeLog.NO_CHANGE)) {
        return 0;
      }
      for (int measure = 0; measure < aggregate.length; measure++) {
        aggregate[measure] = sign * format.measureRow(measure, context.table(), cursor.getRow());
      }
      visitor.visitChange(cursor.getKey(), cursor.getValues(), aggregate, cursor.getRow());
      return grouping.getValueColumns().isEmpty()
          ? 0
          : TupleHasher.computeChecksum(
              context.hasher().computeFingerprint(grouping, cursor), sign);
    }
  }
}
