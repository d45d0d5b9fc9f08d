package dev.fdrepair.repair.screen;

import dev.fdrepair.repair.table.WorkingTable;
import org.jspecify.annotations.Nullable;

/**
 * The rows that a screen aggregates.
 *
 * @param tallies for each source, the tally of the rows that it represents
 * @param representatives the origin of the rows, or null if each row represents only itself
 */
record Sources(RowSet rows, TallyArray tallies, @Nullable Representatives representatives) {
  /** Returns sources that represent only themselves. */
  static Sources ofRows(WorkingTable table, TallyFormat format, RowSet rows) {
    return new Sources(rows, TallyArray.ofRows(format, table, rows), null);
  }
}
