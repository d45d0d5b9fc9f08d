package dev.fdrepair.bench.timeline;

import dev.fdrepair.bench.quality.Calibration;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/**
 * The result of one replay. {@link EditTracker} defines the figures about edits.
 *
 * @param precision the rewrites that stored the value that was true at the time of their pass
 * @param confidentPrecision like {@code precision}, among the rewrites above a confidence of 0.99
 * @param recall the cells that are right at the end, among those that are wrong without passes
 * @param staffEditsOverwritten like {@code correctEditsOverwritten}, without batch programs
 * @param identifiersNulled the rewrites that replaced a correct identifier with NULL
 * @param wrongCells the wrong cells at the end
 * @param violations the violating groups after the nightly passes, summed over the nights
 */
record TimelineScore(
    long passes,
    Fraction precision,
    Fraction confidentPrecision,
    Fraction recall,
    Fraction correctEditsOverwritten,
    Fraction staffEditsOverwritten,
    Fraction mistakenEditsSpread,
    long identifiersNulled,
    long wrongCells,
    long wrongCellsWithoutRepair,
    long violations,
    Breakdown breakdown,
    Calibration calibration,
    List<String> samples) {
  /** {@code count} of {@code total} cases. */
  record Fraction(long count, long total) {
    static final Fraction EMPTY = new Fraction(0, 0);

    static Fraction ofOutcome(boolean isCounted) {
      return new Fraction(isCounted ? 1 : 0, 1);
    }

    Fraction plus(Fraction other) {
      return new Fraction(count + other.count, total + other.total);
    }

    public double getRatio() {
      return (double) count / Math.max(1, total);
    }

    @Override
    public String toString() {
      return String.format(Locale.ROOT, "%.4f (%d/%d)", getRatio(), count, total);
    }
  }

  /** The figures by the cause of an edit, or by the error type of a cell before its rewrite. */
  record Breakdown(
      Map<String, Fraction> precision,
      Map<String, Fraction> correctEditsOverwritten,
      Map<String, Fraction> mistakenEditsSpread,
      Map<String, Long> wrongCells,
      Map<String, Long> wrongCellsWithoutRepair) {}

  public long getWrongRewrites() {
    return precision.total() - precision.count();
  }

  /** Returns the share by which repair lowered the number of wrong cells; negative if it rose. */
  public double getErrorReduction() {
    return (double) (wrongCellsWithoutRepair - wrongCells) / Math.max(1, wrongCellsWithoutRepair);
  }
}
