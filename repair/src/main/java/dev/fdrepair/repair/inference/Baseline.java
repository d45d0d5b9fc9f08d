package dev.fdrepair.repair.inference;

import org.jspecify.annotations.Nullable;

/** The unedited row, with a cache of its cells' support that is valid until the next lookup. */
final class Baseline {
  private final RowEvidence evidence;
  private final Hypothesis hypothesis;
  private final @Nullable CellSupport[] supportByColumn;

  Baseline(RowEvidence evidence) {
    this.evidence = evidence;
    hypothesis = new Hypothesis(evidence);
    supportByColumn = new CellSupport[evidence.getModel().rules().getColumnCount()];
  }

  Hypothesis getHypothesis() {
    return hypothesis;
  }

  CellSupport getSupport(int column) {
    CellSupport support = supportByColumn[column];
    if (support == null) {
      support = CellSupport.assessCell(evidence, hypothesis, column);
      supportByColumn[column] = support;
    }
    return support;
  }
}
