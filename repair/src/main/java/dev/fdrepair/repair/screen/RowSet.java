package dev.fdrepair.repair.screen;

/**
 * The input of an aggregation. An index into it is called a <em>source</em>.
 *
 * @param rows live snapshot rows, ascending
 * @param tallies for each source, the tally of the rows that it represents
 */
record RowSet(int[] rows, TallyArray tallies) {
  /** Returns the set in which each row represents only itself. */
  static RowSet ofRows(Worker worker, TallyFormat format, int[] rows) {
    return new RowSet(rows, TallyArray.ofRows(format, worker.table(), rows));
  }

  /** Returns the subset with the ascending {@code sources}. */
  RowSet selectSources(int[] sources) {
    return new RowSet(
        Gather.selectInts(rows, sources, sources.length),
        tallies.selectTallies(sources, sources.length));
  }
}
