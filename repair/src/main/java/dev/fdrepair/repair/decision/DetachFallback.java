package dev.fdrepair.repair.decision;

import com.google.common.collect.Iterables;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.rules.Rule;
import dev.fdrepair.core.table.Decision;
import dev.fdrepair.core.table.RewriteReason;
import dev.fdrepair.repair.classes.CellState;
import dev.fdrepair.repair.classes.ColumnMerger;
import dev.fdrepair.repair.classes.ProtectedConflicts;
import dev.fdrepair.repair.collective.SortedLists;
import dev.fdrepair.repair.count.Determinant;
import dev.fdrepair.repair.decision.FallbackConstraints.Constraint;
import dev.fdrepair.repair.decision.model.Group;
import dev.fdrepair.repair.decision.model.RewriteStates;
import dev.fdrepair.repair.decision.model.RuleIndex;
import dev.fdrepair.repair.decision.model.ViolatingRow;
import dev.fdrepair.repair.decision.model.Violation;
import dev.fdrepair.repair.table.ClassIds;
import dev.fdrepair.repair.table.Recency;
import dev.fdrepair.repair.table.RewriteCause;
import dev.fdrepair.repair.table.WorkingTable.CellRewrite;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Removes the violations of exact rules that the votes have left. A row that lacks the value of a
 * group leaves that group if it can, and otherwise takes the value or becomes NULL. Each rewrite
 * advances the {@link CellState} of its cell, so a cell has at most three. The pass task owns it.
 */
final class DetachFallback {

  /**
   * A cell that a row rewrites because of {@code rule} in {@code group}.
   *
   * @param maxDetachedCount an upper bound of the rows that clear this column for the same cause
   */
  private record ChangedCell(
      int column, Target target, Group group, Rule rule, long maxDetachedCount) {
    boolean isDetach() {
      return column != rule.dependent() && target.value == null;
    }
  }

  /** A value for a cell or for a whole group. */
  private record Target(@Nullable Value value, boolean isForced) {
    static final Target NULL = new Target(null, false);

    CellState getState() {
      return CellState.forValue(value, isForced);
    }
  }

  private final EngineContext context;
  private final RuleIndex rules;
  private final DetachCut cut;
  private final FallbackStates states;
  private final ProtectedConflicts protectedConflicts;

  /**
   * Describes the first conflict of forced values that a step has found since the latest rewrite.
   */
  private List<Value> conflictMessage = List.of();

  DetachFallback(EngineContext context, DetachCut cut) {
    this.context = context;
    this.cut = cut;
    rules = context.rules();
    states = new FallbackStates(context);
    protectedConflicts =
        new ProtectedConflicts(rules.getTable(), context.counter(), context.exchange());
  }

  /**
   * Gives each class of the violated rigid rules one value, and returns whether there were any.
   * Collective.
   */
  boolean mergeRigidClasses(long[] groupCountsByRule) {
    Collection<List<Rule>> ruleLists = listRigidRules(groupCountsByRule);
    ruleLists.forEach(rigidRules ->
        new ColumnMerger(rules.getTable(), context.counter(), context.exchange(), rigidRules)
            .mergeClasses(states));
    return !ruleLists.isEmpty();
  }

  boolean hasRigidViolation(long[] groupCountsByRule) {
    return !listRigidRules(groupCountsByRule).isEmpty();
  }

  /** Returns the rigid rules of each rewritable column in which one of them is violated. */
  private Collection<List<Rule>> listRigidRules(long[] groupCountsByRule) {
    Map<Integer, List<Rule>> rulesByColumn = new TreeMap<>();
    for (Determinant determinant : context.counter().getDeterminants()) {
      for (Rule rule : determinant.rules()) {
        if (!rule.isApproximate()
            && cut.chooseInput(determinant.index()) == RuleIndex.NONE
            && rules.isRewritable(rule.dependent())) {
          rulesByColumn.computeIfAbsent(rule.dependent(), _ -> new ArrayList<>()).add(rule);
        }
      }
    }
    rulesByColumn
        .values()
        .removeIf(rigidRules ->
            rigidRules.stream().allMatch(rule -> groupCountsByRule[rule.index()] == 0));
    return rulesByColumn.values();
  }

  /** Starts a step. The caller adds each batch to the result, with {@link #isConstraint}. */
  FallbackConstraints startStep(IterationProgress previous) {
    if (previous.reducesMeasure()) {
      conflictMessage = List.of();
    }
    return new FallbackConstraints(context);
  }

  /** Whether {@code row} can neither leave the group of {@code violation} nor follow its counts. */
  boolean isConstraint(ViolatingRow row, Violation violation) {
    return !violation.getRule().isApproximate()
        && !states.getState(row.getIndex(), violation.getColumn()).isBefore(CellState.CLEARED)
        && chooseInput(row, violation.getGroup().getDeterminant()) == RuleIndex.NONE
        && findRestorableInput(row, violation) == RuleIndex.NONE;
  }

  /**
   * Takes each row that lacks the winning value of a group out of that group, and out of the
   * upstream groups that its NULLs would then violate. Collective.
   *
   * @param constraints returns the constraint of a violation, if it has one
   */
  void detachMinorities(
      ViolationSet violations,
      Function<Violation, @Nullable Constraint> constraints,
      SearchRunner searches,
      int iteration,
      PendingRewrites pending,
      VotingIteration.Result result) {
    var winners = new @Nullable Target[violations.getViolations().size()];
    for (Violation violation : violations.getViolations()) {
      if (violation.getRule().isApproximate()) {
        continue;
      }
      Target winner = chooseWinner(violation, constraints.apply(violation));
      if (violation.hasUnreadMajority()
          && !Objects.equals(
              winner.value, violation.getGroup().getPluralityValue(violation.getColumn()))) {
        // One of the unread rows may have a stronger constraint.
        result.groupsToLoad.addKey(violation.getGroup().getKey());
      } else {
        winners[violation.getIndex()] = winner;
      }
    }
    Set<Group> upstreamGroups = new LinkedHashSet<>();
    for (ViolatingRow row : violations.getRows()) {
      var visitedColumns = new BitSet();
      for (ChangedCell cell : listLostCells(row, winners, _ -> {})) {
        addUpstreamGroups(row, cell, visitedColumns, upstreamGroups);
      }
    }
    upstreamGroups.removeIf(Group::isKnown);
    searches.lookUpAllGroups(List.copyOf(upstreamGroups));
    for (ViolatingRow row : violations.getRows()) {
      List<ChangedCell> cells =
          listLostCells(
              row, winners, violation -> addConflict(row, violation, constraints.apply(violation)));
      addForcedCells(row, cells, result::addAffectedGroup);
      for (ChangedCell cell : cells) {
        List<CellRewrite> rewrites = List.of(createRewrite(row, cell));
        pending.addRow(
            rules.getTable().encodeRewrites(row.getIndex(), rewrites, /* isSingleRow= */ false));
        recordState(row, cell, iteration);
      }
    }
  }

  /** Returns the error of a pass whose latest steps could not change any row. Collective. */
  FdRepairException createConflictError() {
    // Without such a condition a NULL never adds a violation, so each forced value is in every
    // repair.
    boolean isProven =
        rules.getTable().getRuleSet().rules().stream()
            .filter(rule -> !rule.isApproximate())
            .flatMap(rule -> rule.conditions().stream())
            .noneMatch(
                condition -> condition.matchesCell(null) && rules.isRewritable(condition.column()));
    return new FdRepairException(
        ErrorCode.ABORTED,
        (isProven ? "no repair exists" : "the pass found no repair")
            + ": protected columns and reference tables demand different values under "
            + SortedLists.LEAST_VALUE.reduceAll(context.exchange(), conflictMessage).getFirst());
  }

  private void addConflict(ViolatingRow row, Violation violation, @Nullable Constraint constraint) {
    Rule rule = violation.getRule();
    String conflicting =
        constraint == null
                || rules.findReferenceValue(violation.getGroup(), violation.getColumn()) != null
            ? (rule.referenceTable() == null
                ? "a value that `resolutions` lists"
                : "table \"%s\"".formatted(rule.referenceTable()))
            : "row (%s)".formatted(constraint.primaryKey());
    String message =
        "%s: row (%s) conflicts with %s; %s"
            .formatted(
                rule.toMessageSubject(),
                rules.getTable().formatPrimaryKey(row.getIndex()),
                conflicting,
                protectedConflicts.describeRemedy(rule));
    conflictMessage =
        SortedLists.LEAST_VALUE.combiner().apply(conflictMessage, List.of(Value.of(message)));
  }

  private Target chooseWinner(Violation violation, @Nullable Constraint constraint) {
    Value reference = rules.findReferenceValue(violation.getGroup(), violation.getColumn());
    if (reference != null) {
      return new Target(reference, true);
    }
    if (constraint != null) {
      return new Target(constraint.value(), constraint.value() != null);
    }
    Violation.Verdict verdict = violation.getVerdict();
    return new Target(verdict != null ? verdict.value() : violation.chooseValueByCounts(), false);
  }

  /**
   * Returns the distinct cells that {@code row} rewrites for the violations that it has lost.
   *
   * @param conflicts receives each of those violations in which the row can change nothing
   */
  private List<ChangedCell> listLostCells(
      ViolatingRow row, @Nullable Target[] winners, Consumer<Violation> conflicts) {
    Map<Integer, ChangedCell> cellsByColumn = new LinkedHashMap<>();
    for (Violation violation : row.getViolations()) {
      Target winner = winners[violation.getIndex()];
      if (winner == null || Objects.equals(winner.value, row.getValue(violation.getColumn()))) {
        continue;
      }
      ChangedCell cell = chooseCell(row, violation, winner);
      if (cell == null) {
        conflicts.accept(violation);
      } else {
        cellsByColumn.merge(
            cell.column,
            cell,
            (first, second) ->
                first.target.getState().isBefore(second.target.getState()) ? second : first);
      }
    }
    return new ArrayList<>(cellsByColumn.values());
  }

  private @Nullable ChangedCell chooseCell(ViolatingRow row, Violation violation, Target winner) {
    Group group = violation.getGroup();
    Rule rule = violation.getRule();
    int dependent = violation.getColumn();
    long loserCount = group.countCells(dependent) - group.countRows(dependent, winner.value);
    CellState state = states.getState(row.getIndex(), dependent);
    boolean takesNull =
        winner.value == null
            && state.isBefore(CellState.CLEARED)
            && ((violation.isPrescribed() && !violation.isLostBy(null))
                || violation.isLosingMarker(row.getValue(dependent)));
    int input = chooseInput(row, group.getDeterminant());
    if (input != RuleIndex.NONE && !takesNull) {
      return new ChangedCell(input, Target.NULL, group, rule, loserCount);
    }
    for (Target target : List.of(winner, Target.NULL)) {
      if (state.isBefore(target.getState())) {
        return new ChangedCell(dependent, target, group, rule, loserCount);
      }
    }
    input = findRestorableInput(row, violation);
    if (input == RuleIndex.NONE) {
      return null;
    }
    Value snapshotValue = rules.getTable().getSnapshot().getValue(row.getIndex(), input);
    return new ChangedCell(input, new Target(snapshotValue, true), group, rule, loserCount);
  }

  private int chooseInput(ViolatingRow row, int determinant) {
    return cut.chooseInput(determinant, column -> !isForced(row, column));
  }

  /**
   * Returns a column under {@code is null} in which the pass has cleared the row's value, or {@link
   * RuleIndex#NONE}. Only a row whose dependent is forced leaves a group by restoring that value.
   */
  private int findRestorableInput(ViolatingRow row, Violation violation) {
    for (int input : rules.getInputs(violation.getGroup().getDeterminant())) {
      if (row.getValue(input) == null
          && rules.getTable().getSnapshot().getValue(row.getIndex(), input) != null
          && isForced(row, violation.getColumn())
          && !wouldOverturnVote(row, input)) {
        return input;
      }
    }
    return RuleIndex.NONE;
  }

  /**
   * Whether the value of {@code column} has lost a vote, and the row cannot leave a group that
   * determines it.
   */
  private boolean wouldOverturnVote(ViolatingRow row, int column) {
    return states.getState(row.getIndex(), column) == CellState.FREE
        && hasRigidUpstreamGroup(row, column, new BitSet());
  }

  /**
   * Whether a change of {@code column} reaches a group that {@code row} cannot leave, directly or
   * through the inputs that it clears to leave the others.
   */
  private boolean hasRigidUpstreamGroup(ViolatingRow row, int column, BitSet visitedColumns) {
    visitedColumns.set(column);
    for (int determinant : rules.getDeterminantsOf(column)) {
      if (!rules.getRule(determinant, column).isApproximate()
          && row.findGroup(determinant, row) != null) {
        int input = chooseInput(row, determinant);
        if (input == RuleIndex.NONE
            || (!visitedColumns.get(input) && hasRigidUpstreamGroup(row, input, visitedColumns))) {
          return true;
        }
      }
    }
    return false;
  }

  private boolean isForced(ViolatingRow row, int column) {
    return states.getState(row.getIndex(), column) == CellState.FORCED;
  }

  /** Returns the cell by which {@code row} can leave each group whose dependent is {@code cell}. */
  private List<ChangedCell> listUpstreamCells(ViolatingRow row, ChangedCell cell) {
    List<ChangedCell> cells = new ArrayList<>();
    for (int determinant : rules.getDeterminantsOf(cell.column)) {
      Rule rule = rules.getRule(determinant, cell.column);
      int input = chooseInput(row, determinant);
      Group group = row.findGroup(determinant, row);
      if (cell.isDetach() && !rule.isApproximate() && group != null && input != RuleIndex.NONE) {
        cells.add(new ChangedCell(input, Target.NULL, group, rule, cell.maxDetachedCount));
      }
    }
    return cells;
  }

  private void addUpstreamGroups(
      ViolatingRow row, ChangedCell cell, BitSet visitedColumns, Set<Group> groups) {
    if (cell.isDetach() && !visitedColumns.get(cell.column)) {
      visitedColumns.set(cell.column);
      for (ChangedCell upstream : listUpstreamCells(row, cell)) {
        groups.add(upstream.group);
        addUpstreamGroups(row, upstream, visitedColumns, groups);
      }
    }
  }

  /** Extends {@code cells} by those that later iterations would clear, one rule at a time. */
  private void addForcedCells(
      ViolatingRow row, List<ChangedCell> cells, Consumer<Group> affectedGroups) {
    for (int index = 0; index < cells.size(); index++) {
      for (ChangedCell upstream : listUpstreamCells(row, cells.get(index))) {
        List<Integer> inputs = rules.listDetachableInputs(upstream.group.getDeterminant());
        if (Iterables.any(cells, cell -> inputs.contains(cell.column))) {
          continue;
        }
        if (cut.forcesDetach(
            upstream.group, upstream.rule.dependent(), upstream.maxDetachedCount)) {
          cells.add(upstream);
        } else {
          affectedGroups.accept(upstream.group);
        }
      }
    }
  }

  private CellRewrite createRewrite(ViolatingRow row, ChangedCell cell) {
    Value newValue = cell.target.value;
    int column = cell.column;
    Value oldValue = row.getValue(column);
    List<Value> key = cell.group.getKey().values();
    var decision =
        new Decision(
            ClassIds.forRow(ClassIds.forGroup(cell.rule, key, null), column, newValue),
            cell.rule.index(),
            key,
            List.of(new Decision.ColumnValue(column, newValue)),
            List.of(new Decision.ColumnValue(column, oldValue)),
            0,
            (float) cut.losses().getWeight(column),
            false,
            false);
    return new CellRewrite(
        column,
        oldValue,
        newValue,
        new RewriteCause(
            ClassIds.forRow(row.hashPrimaryKey(), column, newValue),
            cell.rule.index(),
            newValue == null ? RewriteReason.DETACH : RewriteReason.VOTE,
            DecisionWriter.createExplanation(
                newValue == null
                    ? "detached from a group whose dispute no iteration settled"
                    : "the value of a group that the row cannot leave",
                cell.rule,
                cell.group.getSummary()),
            decision,
            0));
  }

  private void recordState(ViolatingRow row, ChangedCell cell, int iteration) {
    states.setState(row.getIndex(), cell.column, cell.target.getState());
    var state =
        new RewriteStates.State(iteration, Recency.NONE, false, cell.isDetach(), RuleIndex.NONE);
    context.rewrites().setState(row.getIndex(), cell.column, state);
  }
}
