package dev.fdrepair.repair.inference;

import dev.fdrepair.repair.inference.CostFunction.Evaluation;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A lazy search for the cheapest hypothesis about one row. It runs on the summaries that the row
 * has so far, names the ones that could change its result, and resumes when they have arrived. One
 * thread uses it at a time.
 */
final class RowSearch {
  /** A move that cost this much more than the best is not evaluated again. */
  private static final double REEVALUATION_MARGIN = 20;

  /** Hypotheses that cost this much more than the best cause no lookups. */
  private static final double LOOKUP_MARGIN = 10;

  private static final int MAX_VERIFIED_HYPOTHESES = 3;

  /** Bounds the work for a row that conflicts with very many groups. */
  private static final int MAX_MOVE_COUNT = 40;

  /** A move with the cost of its hypothesis at the latest evaluation. */
  private record RatedMove(Move move, double cost) {
    RatedMove(Move move) {
      this(move, Double.NEGATIVE_INFINITY);
    }
  }

  private final RowEvidence evidence;
  private final KeyRecovery keyRecovery;
  private final HypothesisBuilder builder;
  private final List<RatedMove> moves = new ArrayList<>();

  /** In ascending order of cost after a search; equal costs keep the order of generation. */
  private final List<Evaluation> evaluations = new ArrayList<>();

  private double bestCost;
  private @Nullable Evaluation unedited;

  RowSearch(RowEvidence evidence) {
    this.evidence = evidence;
    keyRecovery = new KeyRecovery(evidence);
    builder = new HypothesisBuilder(evidence);
    var detachedColumns = new BitSet();
    for (List<Conflict> conflicts : evidence.getConflictsByGroup()) {
      if (moves.size() < MAX_MOVE_COUNT) {
        addMoves(conflicts, detachedColumns);
      }
    }
  }

  RowEvidence getEvidence() {
    return evidence;
  }

  /** Returns the hypotheses of the latest search, cheapest first. One of them has no edit. */
  List<Evaluation> getEvaluations() {
    return evaluations;
  }

  /** Evaluates the moves that are new, or that were close to the best. */
  void searchHypotheses() {
    addMovesFromLookups();
    moves.sort(Comparator.comparingDouble(RatedMove::cost));
    evaluations.clear();
    bestCost = Double.POSITIVE_INFINITY;
    var baseline = new Baseline(evidence);

    moves.replaceAll(rated ->
        rated.cost() < bestCost + REEVALUATION_MARGIN
            ? new RatedMove(rated.move(), evaluateMove(rated.move(), baseline))
            : rated);
    if (unedited == null || unedited.cost() < bestCost + REEVALUATION_MARGIN) {
      unedited = CostFunction.evaluateHypothesis(evidence, baseline, baseline.getHypothesis());
    }
    evaluations.addFirst(unedited);
    evaluations.sort(Comparator.comparingDouble(Evaluation::cost));
  }

  /** Frees the memory of the latest search while the row waits for summaries. */
  void discardHypotheses() {
    evaluations.clear();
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
          if (hypothesis.isMoved(determinant) || hypothesis.findEdit(column) != null) {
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
    Hypothesis hypothesis = best.hypothesis();
    if (hypothesis.getEdits().size() + best.conflicts().size() > 1 || hypothesis.detachesRow()) {
      for (List<Conflict> conflicts : evidence.getConflictsByGroup()) {
        if (hasSuspectKey(hypothesis, conflicts)
            && (hypothesis.detachesRow() || keyRecovery.mayExplain(conflicts))) {
          addIfMissing(keyRecovery.requestLookup(conflicts.getFirst()), missing);
        }
      }
    }
    return missing;
  }

  /** Other values for a key come from a reverse lookup, or from a minority in an upstream group. */
  private void addMovesFromLookups() {
    keyRecovery.drainMoves().forEach(move -> moves.add(new RatedMove(move)));
    for (List<Conflict> conflicts : evidence.getConflictsByGroup()) {
      for (int column : conflicts.getFirst().group().getKeyColumns()) {
        for (Conflict minority : evidence.addMinorityConflicts(column)) {
          moves.add(new RatedMove(new Move.AdoptValues(List.of(minority))));
        }
      }
    }
  }

  /** A key cell that has a conflict itself is not detached, because a group suggests its value. */
  private void addMoves(List<Conflict> conflicts, BitSet detachedColumns) {
    moves.add(new RatedMove(new Move.AdoptValues(conflicts)));
    if (conflicts.size() == 2) {
      conflicts.forEach(
          conflict -> moves.add(new RatedMove(new Move.AdoptValues(List.of(conflict)))));
    }
    for (int column : conflicts.getFirst().group().getKeyColumns()) {
      if (evidence.isEditable(column)
          && !detachedColumns.get(column)
          && !evidence.hasConflict(column)) {
        detachedColumns.set(column);
        moves.add(new RatedMove(new Move.DetachRow(conflicts.getFirst(), column)));
        keyRecovery
            .enumerateKeys(conflicts, column)
            .forEach(move -> moves.add(new RatedMove(move)));
      }
    }
  }

  /** Returns the cost of {@code move} with its consequences. */
  private double evaluateMove(Move move, Baseline baseline) {
    Hypothesis hypothesis = builder.buildHypothesis(move);
    double cost =
        hypothesis == null
            ? Double.POSITIVE_INFINITY
            : evaluateHypothesis(hypothesis, baseline).cost();
    bestCost = Math.min(bestCost, cost);
    return cost;
  }

  private Evaluation evaluateHypothesis(Hypothesis hypothesis, Baseline baseline) {
    for (Evaluation evaluation : evaluations) {
      if (evaluation.hypothesis().hasSameCells(hypothesis)) {
        return evaluation;
      }
    }
    evaluations.add(CostFunction.evaluateHypothesis(evidence, baseline, hypothesis));
    return evaluations.getLast();
  }

  /** Whether a key cell is detached, or else is unedited and confirmed by no upstream group. */
  private boolean hasSuspectKey(Hypothesis hypothesis, List<Conflict> conflicts) {
    for (int column : conflicts.getFirst().group().getKeyColumns()) {
      Edit edit = hypothesis.findEdit(column);
      if (edit == null
          ? CellSupport.assessCell(evidence, hypothesis, column).isUnconstrained()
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

  private static void addIfMissing(@Nullable Group group, Set<Group> missing) {
    if (group != null && !group.isKnown()) {
      missing.add(group);
    }
  }
}
