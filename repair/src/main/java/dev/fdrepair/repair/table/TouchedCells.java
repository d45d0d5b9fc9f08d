package dev.fdrepair.repair.table;

import java.util.BitSet;

/**
 * The cells that may differ from a baseline snapshot that satisfied the same rules. Every cell of
 * an inserted row is touched. A superset is correct; a delete cannot cause a violation.
 */
@FunctionalInterface
public interface TouchedCells {
  /**
   * Returns the rows of one batch whose cell in {@code column} is touched. Any thread may call it.
   */
  BitSet getTouchedRows(int batchIndex, int column);
}
