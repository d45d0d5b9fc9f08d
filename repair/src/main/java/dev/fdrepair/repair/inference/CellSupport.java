package dev.fdrepair.repair.inference;

import org.jspecify.annotations.Nullable;

/**
 * What the groups of an edited row say about one of its cells. A group whose summary is not known
 * yet is assumed to confirm the cell.
 *
 * @param conflict the contradiction with the largest weight, or null if there is none
 * @param isConfirmed whether a row that is independent of this one holds the same value
 * @param oldValueWeight the weight of the rows that are wrong too if the cell's old value is
 * @param contradictsAgreeingRows whether an edit sets the cell against a group that agreed with it
 */
record CellSupport(
    @Nullable Conflict conflict,
    boolean isConfirmed,
    long oldValueWeight,
    boolean contradictsAgreeingRows) {
  static CellSupport assessCell(RowEvidence evidence, Hypothesis hypothesis, int column) {
    Conflict strongest = null;
    boolean isConfirmed = false;
    boolean contradictsAgreeingRows = false;
    long oldValueWeight = evidence.getCohortWeight();
    for (int determinant : evidence.getModel().rules().getUpstreamDeterminants(column)) {
      Group group = hypothesis.findGroup(determinant);
      if (group == null) {
        continue;
      }
      Conflict conflict = hypothesis.findConflict(group, column);
      if (conflict == null) {
        isConfirmed |= !group.isKnown() || confirmsCell(evidence, hypothesis, group, column);
      } else if (strongest == null || conflict.weight() > strongest.weight()) {
        strongest = conflict;
      }
      if (group.isKnown()
          && !hypothesis.isMoved(determinant)
          && hypothesis.findEdit(column) != null) {
        long weight = evidence.getOwnWeight(group, column);
        oldValueWeight = Math.max(oldValueWeight, weight);
        contradictsAgreeingRows |=
            weight > evidence.getCohortWeight()
                && evidence.findCurrentConflict(group, column) == null;
      }
    }
    return new CellSupport(strongest, isConfirmed, oldValueWeight, contradictsAgreeingRows);
  }

  /** Whether no other row says anything about the cell. */
  boolean isUnconstrained() {
    return conflict == null && !isConfirmed;
  }

  /**
   * A current group confirms a cell only through rows outside the cohort. Symmetrically, a new
   * group confirms an undisputed cell only through rows other than those that suggested its key.
   */
  private static boolean confirmsCell(
      RowEvidence evidence, Hypothesis hypothesis, Group group, int column) {
    boolean isEdited = hypothesis.findEdit(column) != null;
    if (!hypothesis.isMoved(group.getDeterminant().index())) {
      return isEdited
          ? evidence.findCurrentConflict(group, column) != null
          : evidence.getOwnWeight(group, column) > evidence.getCohortWeight();
    }
    long weight = group.getWeight(column, hypothesis.getValue(column));
    if (isEdited || evidence.hasConflict(column)) {
      return weight > 0;
    }
    long dependentWeight = 0;
    for (int keyColumn : group.getKeyColumns()) {
      if (hypothesis.findEdit(keyColumn) != null) {
        dependentWeight = Math.max(dependentWeight, evidence.getCompetingWeight(keyColumn));
      }
    }
    return weight > dependentWeight;
  }
}
