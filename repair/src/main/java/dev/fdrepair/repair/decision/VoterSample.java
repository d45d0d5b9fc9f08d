package dev.fdrepair.repair.decision;

import dev.fdrepair.core.Value;
import dev.fdrepair.repair.decision.model.Group;
import dev.fdrepair.repair.decision.model.Support;
import dev.fdrepair.repair.decision.model.ViolatingRow;
import dev.fdrepair.repair.decision.model.Violation;
import org.jspecify.annotations.Nullable;

/**
 * Selects the rows that search and vote in {@code iteration}. The others only add support, and
 * search if they lose. A majority's sample has its least primary key hashes, which also win a tied
 * vote, and is never empty. Thread-safe.
 */
record VoterSample(int iteration) {
  /** The expected size of the sample of a majority that will probably win. */
  private static final int FAVORED_SAMPLE_SIZE = 2;

  /** Such a majority has at least this multiple of each other value's weight. */
  private static final int MIN_FAVORED_RATIO = 3;

  /** The expected size of the sample of any other majority. */
  private static final int SAMPLE_SIZE = 32;

  /**
   * After the first iteration, all rows of a majority of this size vote. Their searches take less
   * time than the rounds of lookups after the vote.
   */
  private static final int MAX_LATE_UNSAMPLED_ROW_COUNT = 256;

  /** The violations of {@code row} must have their sides. */
  boolean containsRow(ViolatingRow row) {
    for (Violation violation : row.getViolations()) {
      if (containsRow(violation, row.getValue(violation.getColumn()), row.hashPrimaryKey())) {
        return true;
      }
    }
    return row.getViolations().isEmpty();
  }

  private boolean containsRow(Violation violation, @Nullable Value value, long rowHash) {
    Group group = violation.getGroup();
    int column = violation.getColumn();
    long rowCount = group.countRows(column, value);
    if (violation.hasReference()
        || group.getSummary().isMinority(column, value)
        || (iteration > 0 && rowCount <= MAX_LATE_UNSAMPLED_ROW_COUNT)) {
      return true;
    }
    Violation.Side side = violation.findSide(value);
    int size = side != null && isFavored(violation, side) ? FAVORED_SAMPLE_SIZE : SAMPLE_SIZE;
    return rowCount <= size
        || (side != null && side.support().minRowHash() == rowHash)
        || Long.compareUnsigned(rowHash - Long.MIN_VALUE, Long.divideUnsigned(-1L, rowCount) * size)
            < 0;
  }

  private static boolean isFavored(Violation violation, Violation.Side side) {
    Support support = side.support();
    for (Violation.Side other : violation.getSides()) {
      if (!other.equals(side)
          && (other.support().time() > support.time()
              || MIN_FAVORED_RATIO * other.support().weight() > support.weight())) {
        return false;
      }
    }
    return !violation.isPrescribed() && !support.isDegraded() && support.movedRowCount() == 0;
  }
}
