package dev.fdrepair.repair.screen;

/**
 * What a set of rows contributes to a vote. In a change to such a set, the counts may be negative.
 *
 * @param recencies the greatest recency for each of {@link TallyFormat#getPreferredColumns}
 */
public record Tally(long rowCount, long weight, long[] recencies) {
  /** Returns the tally of the union of two disjoint sets of rows. */
  public Tally addTally(Tally other) {
    long[] maxima = recencies.length == 0 ? recencies : new long[recencies.length];
    for (int i = 0; i < maxima.length; i++) {
      maxima[i] = Math.max(recencies[i], other.recencies[i]);
    }
    return new Tally(rowCount + other.rowCount, weight + other.weight, maxima);
  }
}
