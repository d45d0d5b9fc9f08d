package dev.fdrepair.repair.inference;

import com.google.common.collect.Iterables;
import dev.fdrepair.core.Value;
import dev.fdrepair.repair.count.GroupKey;
import dev.fdrepair.repair.inference.CostFunction.Evaluation;
import dev.fdrepair.repair.inference.statistics.SourceReliability;
import java.util.List;
import java.util.Optional;

/**
 * The examinations of the table, in order. All rows of a sweep decide from the same state. The
 * later sweeps see the rewrites of the earlier ones and have few rows left.
 */
enum Sweep {
  /** Dissenting rows take a clearly better explanation, unless it detaches them. */
  CONFIDENT(2, 1),
  /** Rows may recover a key or detach, and a majority that a minority contests is examined. */
  CONTESTED(3, 0.2),
  /** Outvoted rows apply their cheapest consistent hypothesis, even if no edit is cheaper. */
  FINAL(2, 0.2);

  /** The smallest saving for which a row gives up a value that holds the plurality. */
  private static final double MAJORITY_MARGIN = 1;

  private final int lookupBatchCount;
  private final double margin;

  Sweep(int lookupBatchCount, double margin) {
    this.lookupBatchCount = lookupBatchCount;
    this.margin = margin;
  }

  int getLookupBatchCount() {
    return lookupBatchCount;
  }

  /** Whether batch {@code batchIndex} has the reverse lookups. The next one verifies their keys. */
  boolean hasReverseLookups(int batchIndex) {
    return this == CONTESTED && batchIndex == 1;
  }

  /**
   * Whether the row is left to the next sweep before its lookups: one group contradicts it in
   * several cells, and a wrong key, which needs a reverse lookup, is the usual cause.
   */
  boolean defersRow(RowSearch search) {
    RowEvidence evidence = search.getEvidence();
    return this == CONFIDENT
        && evidence.getConflictsByGroup().size() == 1
        && evidence.getConflicts().size() > 1
        && !evidence
            .getModel()
            .blocks()
            .areFrequent(evidence.getConflicts().getFirst().getDeterminant())
        && !search.getEvaluations().getFirst().hypothesis().getEdits().isEmpty()
        && !search.listReverseLookups().isEmpty();
  }

  /** Returns the edits that the row makes in this sweep. */
  List<Edit> chooseEdits(RowSearch search) {
    RowEvidence evidence = search.getEvidence();
    List<Evaluation> evaluations = search.getEvaluations();
    if (this == FINAL) {
      Optional<Evaluation> consistent =
          evaluations.stream().filter(Evaluation::isConsistent).findFirst();
      if (consistent.isPresent()
          && (isOutvoted(evidence) || losesTie(evidence, consistent.get().hypothesis()))) {
        return consistent.get().hypothesis().getEdits();
      }
    }
    Evaluation unedited =
        Iterables.find(evaluations, evaluation -> evaluation.hypothesis().getEdits().isEmpty());
    Evaluation best =
        evaluations.stream()
            .filter(evaluation -> !evaluation.hypothesis().getEdits().isEmpty())
            .findFirst()
            .orElse(unedited);
    double saving = unedited.cost() - best.cost() + getSourceSaving(evidence);
    if (saving <= (isDissenting(evidence) ? margin : MAJORITY_MARGIN)
        || (this == CONFIDENT && isPremature(search, best))) {
      return List.of();
    }
    return best.hypothesis().getEdits();
  }

  /** Returns the groups that outvote the row, if the row is probably right. */
  static List<GroupKey> listContestedGroups(RowSearch search) {
    RowEvidence evidence = search.getEvidence();
    if (!search.getEvaluations().getFirst().hypothesis().getEdits().isEmpty()
        || !isOutvoted(evidence)) {
      return List.of();
    }
    return evidence.getConflicts().stream()
        .filter(conflict -> conflict.group().isContestable(conflict.column()))
        .map(conflict -> conflict.group().getKey())
        .toList();
  }

  /** Whether the row should first see the other rows' rewrites or further lookups. */
  private static boolean isPremature(RowSearch search, Evaluation best) {
    return best.hypothesis().detachesRow()
        || !search.listReverseLookups().isEmpty()
        || !search.listMissingGroups().isEmpty();
  }

  /** An error is more probable in a row from an unreliable source than in the competing rows. */
  private double getSourceSaving(RowEvidence evidence) {
    SourceReliability sources = evidence.getModel().sources();
    if (sources == null || this != CONTESTED || evidence.getCohortWeight() > 1) {
      return 0;
    }
    return StrictMath.log(sources.getRelativeRate(evidence.getValue(sources.column())));
  }

  private static boolean isDissenting(RowEvidence evidence) {
    return evidence.getConflicts().stream()
        .anyMatch(conflict ->
            conflict.group().isDissenting(conflict.column(), evidence.getValue(conflict.column())));
  }

  private static boolean isOutvoted(RowEvidence evidence) {
    return evidence.getConflicts().stream()
        .anyMatch(conflict ->
            conflict.value() != null
                && conflict.weight() > evidence.getOwnWeight(conflict.group(), conflict.column()));
  }

  /**
   * Of tied sides that differ in several cells, the one with the smallest first value stays. The
   * next stage breaks a tie in one cell, and chooses the values if there are more than two sides.
   */
  private static boolean losesTie(RowEvidence evidence, Hypothesis alternative) {
    Conflict first = evidence.getConflicts().getFirst();
    Value own = evidence.getValue(first.column());
    long weightOfBothSides = first.weight() + evidence.getOwnWeight(first.group(), first.column());
    return evidence.getConflicts().stream()
            .anyMatch(conflict -> conflict.column() != first.column())
        && (alternative.detachesRow() || weightOfBothSides == first.group().getSummary().weight())
        && first.value() != null
        && (own == null || own.compareTo(first.value()) > 0);
  }
}
