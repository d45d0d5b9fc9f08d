package dev.fdrepair.bench.job;

import java.util.Locale;

/**
 * A repaired snapshot, compared cell by cell with the generator and with the rewrite log.
 *
 * @param logMismatches changed cells without an exact log entry, plus entries without a change
 */
record AuditCounts(
    long rows,
    long wrongCellsBefore,
    long wrongCellsAfter,
    long changedCells,
    long correctedCells,
    long logMismatches) {
  static final AuditCounts ZERO = new AuditCounts(0, 0, 0, 0, 0, 0);

  AuditCounts plus(AuditCounts other) {
    return new AuditCounts(
        rows + other.rows,
        wrongCellsBefore + other.wrongCellsBefore,
        wrongCellsAfter + other.wrongCellsAfter,
        changedCells + other.changedCells,
        correctedCells + other.correctedCells,
        logMismatches + other.logMismatches);
  }

  public double getPrecision() {
    return changedCells == 0 ? 1 : (double) correctedCells / changedCells;
  }

  public double getRecall() {
    return wrongCellsBefore == 0 ? 1 : (double) correctedCells / wrongCellsBefore;
  }

  String formatSummary() {
    return String.format(
        Locale.ROOT,
        "%,d rows: precision %.4f, recall %.4f, wrong cells %,d -> %,d, log mismatches %,d",
        rows,
        getPrecision(),
        getRecall(),
        wrongCellsBefore,
        wrongCellsAfter,
        logMismatches);
  }
}
