package dev.fdrepair.repair.inference;

import com.google.common.collect.LinkedHashMultiset;
import com.google.common.collect.Multiset;
import dev.fdrepair.repair.inference.CostFunction.Evaluation;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A bounded best-first search for the cheapest hypothesis about one row. It runs on the summaries
 * that the row has so far, names the ones that could change its result, and is repeated when they
 * have arrived. One thread uses it at a time.
 */
final class RowSearch {
  private static final int MAX_EXPANSIONS = 6;
  private static final int MAX_GROUPS_PER_EXPANSION = 12;

  /** Hypotheses that cost this much more than the best are not expanded. */
  private static final double EXPANSION_MARGIN = 15;

  /** Hypotheses that cost this much more than the best cause no lookups. */
  private static final double LOOKUP_MARGIN = 12;

  private static final int MAX_VERIFIED_HYPOTHESES = 3;

  private final RowEvidence evidence;
  private final KeyRecovery keyRecovery;
  private final Moves moves;
  private final Hypothesis unedited;

  /** In ascending order of cost after a search; equal costs keep the order of generation. */
  private final List<Evaluation> evaluations = new ArrayList<>();

  RowSearch(RowEvidence evidence) {
    this.evidence = evidence;
    keyRecovery = new KeyRecovery(evidence);
    moves = new Moves(evidence, keyRecovery);
    unedited = new Hypothesis(evidence);
  }

  RowEvidence getEvidence() {
    return evidence;
  }

  /** Returns the hypotheses of the latest search, cheapest first. One of them has no edit. */
  List<Evaluation> getEvaluations() {
    return evaluations;
  }

  void searchHypotheses() {
    evaluations.clear();
    addHypothesis(unedited);
    List<Hypothesis> expanded = new ArrayList<>();
    Evaluation next = evaluations.getFirst();
    while (next != null && expanded.size() < MAX_EXPANSIONS) {
      expanded.add(next.hypothesis());
      expandHypothesis(next);
      evaluations.sort(Comparator.comparingDouble(Evaluation::cost));
      next = findUnexpanded(expanded);
    }
  }

  /** Returns the groups without a summary on which the costs of the best hypotheses depend. */
  Set<Group> listMissingGroups() {
    Set<Group> missing = new LinkedHashSet<>();
    List<Evaluation> contenders = listContenders();
    for (Evaluation contender : contenders) {
      Hypothesis hypothesis = contender.hypothesis();
      BitSet columns = hypothesis.getAffectedColumns();
      for (int column = columns.nextSetBit(0);
          column >= 0;
          column = columns.nextSetBit(column + 1)) {
        for (int determinant : evidence.getModel().rules().getUpstreamDeterminants(column)) {
          if (contenders.size() > 1
              || hypothesis.isMoved(determinant)
              || hypothesis.findEdit(column) != null) {
            addIfMissing(hypothesis.findGroup(determinant), missing);
          }
          if (contenders.size() > 1) {
            addIfMissing(evidence.findCurrentGroup(determinant), missing);
          }
        }
      }
    }
    return missing;
  }

  /** Returns the reverse lookups for the keys that the best hypothesis makes suspect. */
  Set<Group> listReverseLookups() {
    Set<Group> missing = new LinkedHashSet<>();
    Evaluation best = evaluations.getFirst();
    List<Edit> edits = best.hypothesis().getEdits();
    if (edits.size() + best.conflicts().size() > 1 || edits.stream().anyMatch(Edit::detachesRow)) {
      evidence.getConflicts().stream()
          .map(Conflict::group)
          .distinct()
          .filter(group -> hasSuspectKey(best.hypothesis(), group))
          .forEach(
              group -> addIfMissing(keyRecovery.requestLookup(group.getDeterminant()), missing));
    }
    return missing;
  }

  /** Whether a key cell is detached, or else is unedited and without an upstream witness. */
  private boolean hasSuspectKey(Hypothesis hypothesis, Group group) {
    for (int column : group.getKey().grouping().getKeyColumns()) {
      Edit edit = hypothesis.findEdit(column);
      if (edit == null
          ? CellSupport.assessCell(evidence, unedited, column).isUnconstrained()
          : edit.detachesRow()) {
        return true;
      }
    }
    return false;
  }

  private List<Evaluation> listContenders() {
    double costLimit = evaluations.getFirst().cost() + LOOKUP_MARGIN;
    int count = 1;
    while (count < Math.min(evaluations.size(), MAX_VERIFIED_HYPOTHESES)
        && evaluations.get(count).cost() < costLimit) {
      count++;
    }
    return evaluations.subList(0, count);
  }

  private @Nullable Evaluation findUnexpanded(List<Hypothesis> expanded) {
    double costLimit = evaluations.getFirst().cost() + EXPANSION_MARGIN;
    for (Evaluation evaluation : evaluations) {
      if (evaluation.cost() < costLimit
          && !evaluation.conflicts().isEmpty()
          && !expanded.contains(evaluation.hypothesis())) {
        return evaluation;
      }
    }
    return null;
  }

  private void expandHypothesis(Evaluation evaluation) {
    Multiset<Group> groups = LinkedHashMultiset.create();
    for (Conflict conflict : evaluation.conflicts()) {
      int previousCount = groups.add(conflict.group(), 1);
      if (groups.elementSet().size() > MAX_GROUPS_PER_EXPANSION) {
        return;
      }
      if (previousCount < 2) {
        moves.adoptValues(evaluation.hypothesis(), conflict, this::addHypothesis);
      }
      if (previousCount == 0) {
        moves.changeKey(evaluation.hypothesis(), conflict, this::addHypothesis);
      }
    }
  }

  private void addHypothesis(Hypothesis hypothesis) {
    for (Evaluation evaluation : evaluations) {
      if (evaluation.hypothesis().hasSameCells(hypothesis)) {
        return;
      }
    }
    evaluations.add(CostFunction.evaluateHypothesis(evidence, unedited, hypothesis));
  }

  private static void addIfMissing(@Nullable Group group, Set<Group> missing) {
    if (group != null && !group.isKnown()) {
      missing.add(group);
    }
  }
}
