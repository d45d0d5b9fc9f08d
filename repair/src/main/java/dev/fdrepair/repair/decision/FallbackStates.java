package dev.fdrepair.repair.decision;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Iterables;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.rules.Rule;
import dev.fdrepair.core.table.RewriteReason;
import dev.fdrepair.repair.classes.CellState;
import dev.fdrepair.repair.classes.CellStates;
import dev.fdrepair.repair.decision.model.RewriteStates;
import dev.fdrepair.repair.decision.model.RuleIndex;
import dev.fdrepair.repair.spill.SpillableIntMap;
import dev.fdrepair.repair.table.RewriteCause;
import dev.fdrepair.repair.table.WorkingTable;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;

/** The states of the cells during the fallback. Any thread may read them while none changes one. */
final class FallbackStates implements CellStates {
  private static final List<CellState> STATES = List.of(CellState.values());

  private final EngineContext context;
  private final RuleIndex rules;
  private final WorkingTable table;

  /** By row, the index in {@link #STATES} of each cell that the fallback has rewritten. */
  private final Map<Integer, SpillableIntMap> statesByColumn = new HashMap<>();

  FallbackStates(EngineContext context) {
    this.context = context;
    rules = context.rules();
    table = context.getTable();
  }

  @Override
  public CellState getState(int row, int column) {
    if (isKnownAsForced(row, column)
        || (hasReferenceValue(row, column, _ -> true) && findForcedColumns(row).get(column))) {
      return CellState.FORCED;
    }
    return isDetached(row, column) ? CellState.CLEARED : getRecordedState(row, column);
  }

  @Override
  public boolean tryAdvanceState(int row, int column, CellState state) {
    if (!getState(row, column).isBefore(state)) {
      return false;
    }
    setState(row, column, state);
    return true;
  }

  /** Records a rewrite, which must lead to a later state than the cell's previous one did. */
  void setState(int row, int column, CellState state) {
    int previousIndex =
        statesByColumn
            .computeIfAbsent(column, _ -> new SpillableIntMap(context.slabs()))
            .put(row, STATES.indexOf(state));
    checkState(previousIndex < STATES.indexOf(state), "a cell has returned to state %s", state);
  }

  private CellState getRecordedState(int row, int column) {
    SpillableIntMap states = statesByColumn.get(column);
    int index = states == null ? SpillableIntMap.ABSENT : states.get(row);
    return index == SpillableIntMap.ABSENT ? CellState.FREE : STATES.get(index);
  }

  private boolean isKnownAsForced(int row, int column) {
    return !rules.isRewritable(column) || getRecordedState(row, column) == CellState.FORCED;
  }

  /** A reference value is forced if all cells by which the row could leave its group are. */
  private BitSet findForcedColumns(int row) {
    var columns = new BitSet();
    for (int previousCount = -1; columns.cardinality() > previousCount; ) {
      previousCount = columns.cardinality();
      for (int column = 0; column < rules.getColumnCount(); column++) {
        if (isKnownAsForced(row, column) || hasReferenceValue(row, column, columns::get)) {
          columns.set(column);
        }
      }
    }
    return columns;
  }

  /** Considers the rules whose detachable inputs all pass {@code inputFilter}. */
  private boolean hasReferenceValue(int row, int column, IntPredicate inputFilter) {
    for (int determinant : rules.getDeterminantsOf(column)) {
      Rule rule = rules.getRule(determinant, column);
      if (table.getRuleSet().hasPrescribedValues(rule)
          && Iterables.all(rules.listDetachableInputs(determinant), inputFilter::test)) {
        List<Value> key = table.getKey(row, rule);
        Value reference = key == null ? null : table.getRuleSet().findReferenceValue(rule, key);
        if (reference != null && reference.equals(table.getValue(row, column))) {
          return true;
        }
      }
    }
    return false;
  }

  /** A detach that restores the snapshot's NULL has no cause, but it pins the cell. */
  private boolean isDetached(int row, int column) {
    RewriteStates.State state = context.rewrites().findState(row, column);
    if (state == null || table.getValue(row, column) != null) {
      return false;
    }
    RewriteCause cause = table.getCause(row, column);
    return state.isPinned() || (cause != null && cause.reason() == RewriteReason.DETACH);
  }
}
