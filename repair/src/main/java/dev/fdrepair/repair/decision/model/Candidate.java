package dev.fdrepair.repair.decision.model;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.rules.Rule;
import dev.fdrepair.core.table.RewriteReason;
import dev.fdrepair.repair.table.RowCells;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A candidate repair of one row. It claims that the changed row is right, and that the rows which
 * still conflict with it are wrong. Immutable.
 */
public final class Candidate implements RowCells {
  /** A change of the row's group under one determinant. Either group may be absent. */
  public record Move(int determinant, @Nullable Group source, @Nullable Group target) {}

  private final RuleIndex rules;
  private final DisputedRow row;
  private final List<Conflict> initialConflicts;
  private final List<CellRepair> repairs;
  private final List<Move> moves = new ArrayList<>();
  private final List<Conflict> conflicts = new ArrayList<>();
  private final List<Group> unknownGroups = new ArrayList<>();
  private final long correlatedRowCount;
  private final long maxCorrelatedRowCount;

  /** Has bit {@code column % 64} for each repaired column. */
  private final long columnFilter;

  /**
   * Creates the candidate that makes {@code repairs} to a row that has {@code initialConflicts}.
   */
  public Candidate(
      RuleIndex rules, DisputedRow row, List<Conflict> initialConflicts, List<CellRepair> repairs) {
    this.rules = rules;
    this.row = row;
    this.initialConflicts = initialConflicts;
    this.repairs = repairs;
    long filter = 0;
    for (CellRepair repair : repairs) {
      filter |= 1L << repair.column();
    }
    columnFilter = filter;
    long rowCount = 1;
    for (CellRepair repair : repairs) {
      rowCount = Math.max(rowCount, repair.support().rowCount());
      addMoves(repair.column());
    }
    correlatedRowCount = rowCount;
    maxCorrelatedRowCount = Math.max(rowCount, boundCorrelatedRows());
    for (Conflict conflict : initialConflicts) {
      if (!resolvesConflict(conflict)) {
        conflicts.add(conflict);
      }
    }
    for (Move move : moves) {
      addConflictsOfTarget(move);
    }
    for (CellRepair repair : repairs) {
      addPropagations(repair);
    }
  }

  /** Returns this candidate with further repairs, of other columns. */
  public Candidate withRepairs(List<CellRepair> furtherRepairs) {
    List<CellRepair> combined = new ArrayList<>(repairs.size() + furtherRepairs.size());
    combined.addAll(repairs);
    combined.addAll(furtherRepairs);
    return new Candidate(rules, row, initialConflicts, combined);
  }

  public DisputedRow getRow() {
    return row;
  }

  /** Returns the repairs; each one follows those that caused it. */
  public List<CellRepair> getRepairs() {
    return repairs;
  }

  public List<Move> getMoves() {
    return moves;
  }

  /** Returns the conflicts that the changed row has, as far as its groups are known. */
  public List<Conflict> getConflicts() {
    return conflicts;
  }

  /** Returns the groups whose counts could change this candidate or its cost. */
  public List<Group> getUnknownGroups() {
    return unknownGroups;
  }

  /**
   * Returns the groups of the conflicts, and those of the possible placeholders that fill a gap.
   */
  public List<Group> listViolatedGroups() {
    List<Group> groups = new ArrayList<>(Lists.transform(conflicts, Conflict::group));
    for (Move move : moves) {
      if (move.source() == null
          && move.target() != null
          && move.target().isKnown()
          && move.target().getSummary().hasDispersedColumn()) {
        groups.add(move.target());
      }
    }
    return List.copyOf(groups);
  }

  /** Whether the row enters a group whose values are unknown. */
  public boolean hasUnknownTarget() {
    return Iterables.any(moves, move -> move.target() != null && !move.target().isKnown());
  }

  /** Returns the number of rows, this one included, that would make the same repair. */
  public long getCorrelatedRowCount() {
    return correlatedRowCount;
  }

  /** Like {@link #getCorrelatedRowCount}, with the rows that may agree only by coincidence. */
  public long getMaxCorrelatedRowCount() {
    return maxCorrelatedRowCount;
  }

  /** Returns the conflicts of the unchanged row. */
  public List<Conflict> getInitialConflicts() {
    return initialConflicts;
  }

  @Override
  public @Nullable Value getValue(int column) {
    CellRepair repair = findRepair(column);
    return repair == null ? row.getValue(column) : repair.newValue();
  }

  public @Nullable CellRepair findRepair(int column) {
    for (int i = 0; (columnFilter & (1L << column)) != 0 && i < repairs.size(); i++) {
      if (repairs.get(i).column() == column) {
        return repairs.get(i);
      }
    }
    return null;
  }

  /** Returns the first repair of an input of the moved {@code determinant}. */
  public CellRepair getKeyRepair(int determinant) {
    return Iterables.find(
        repairs, repair -> Ints.contains(rules.getInputs(determinant), repair.column()));
  }

  /** Returns the group that the row leaves for {@code target}, if any. */
  public @Nullable Group findSource(Group target) {
    for (int i = 0; i < moves.size(); i++) {
      if (moves.get(i).target() == target) {
        return moves.get(i).source();
      }
    }
    return null;
  }

  /** Whether the row takes the rival value of one of its initial conflicts, or leaves the group. */
  public boolean resolvesConflict(Conflict conflict) {
    return hasMove(conflict.group().getDeterminant())
        || Objects.equals(getValue(conflict.column()), conflict.rival().value());
  }

  /** Whether the row keeps both its value and the group of one of its initial conflicts. */
  public boolean keepsValue(Conflict conflict) {
    return !hasMove(conflict.group().getDeterminant()) && findRepair(conflict.column()) == null;
  }

  /** Whether both candidates give the row the same cells. */
  public boolean hasSameResult(Candidate other) {
    if (repairs.size() != other.repairs.size()) {
      return false;
    }
    for (CellRepair repair : repairs) {
      CellRepair counterpart = other.findRepair(repair.column());
      if (counterpart == null || !Objects.equals(repair.newValue(), counterpart.newValue())) {
        return false;
      }
    }
    return true;
  }

  /** Bounds the rows that share all of several conflicting values in the first repair's group. */
  private long boundCorrelatedRows() {
    if (repairs.isEmpty() || initialConflicts.size() < 2) {
      return 0;
    }
    Group group = repairs.getFirst().conflict().group();
    long rowCount = Long.MAX_VALUE;
    int conflictCount = 0;
    for (Conflict conflict : initialConflicts) {
      if (conflict.group() == group) {
        conflictCount++;
        rowCount =
            Math.min(rowCount, boundRowCount(group, conflict.column(), conflict.own().value()));
      }
    }
    return conflictCount < 2 ? 0 : rowCount;
  }

  /** A value that is not among the top values has at most as many rows as the last of those. */
  private static long boundRowCount(Group group, int column, @Nullable Value value) {
    long rowCount = group.countRows(column, value);
    return rowCount > 0 || value == null
        ? rowCount
        : group.getSummary().getColumn(column).topValues().getLast().rowCount();
  }

  private boolean hasMove(int determinant) {
    for (int i = 0; i < moves.size(); i++) {
      if (moves.get(i).determinant() == determinant) {
        return true;
      }
    }
    return false;
  }

  private void addMoves(int column) {
    for (int determinant : rules.getDeterminantsWithInput(column)) {
      if (!hasMove(determinant)) {
        Group source = row.findGroup(determinant, row);
        Group target = row.findGroup(determinant, this);
        if (source != target) {
          moves.add(new Move(determinant, source, target));
          requireGroup(source);
          requireGroup(target);
        }
      }
    }
  }

  /** An approximate rule does not constrain a row that enters its group; the next vote does. */
  private void addConflictsOfTarget(Move move) {
    Group group = move.target();
    if (group == null || !group.isKnown()) {
      return;
    }
    for (int column : rules.getDependents(move.determinant())) {
      Rule rule = rules.getRule(move.determinant(), column);
      Value reference = rules.findReferenceValue(group, column);
      if (rule.isApproximate()
          || (reference == null && group.getRowCount() == 0)
          || row.hasException(column)) {
        continue;
      }
      Value expected = reference != null ? reference : group.getPluralityValue(column);
      if (!Objects.equals(expected, getValue(column))) {
        Support own =
            getKeyRepair(move.determinant())
                .support()
                .withHistoryOf(row.createSupport(move.determinant(), column));
        conflicts.add(
            new Conflict(
                group,
                column,
                new Dispute.Side(getValue(column), own),
                new Dispute.Side(expected, group.getCountedSupport(column, expected)),
                null,
                false));
      }
    }
  }

  /** Finds the groups that the row stays in and in which further rows hold the old value. */
  private void addPropagations(CellRepair repair) {
    int column = repair.column();
    for (int determinant : rules.getDeterminantsOf(column)) {
      boolean isCause =
          repair.reason() == RewriteReason.VOTE
              && determinant == repair.conflict().group().getDeterminant();
      Group group =
          isCause || hasMove(determinant) || rules.isImplied(determinant, column)
              ? null
              : row.findGroup(determinant, row);
      requireGroup(group);
      if (group != null
          && group.countRows(column, repair.oldValue())
              > (repair.reason() == RewriteReason.VOTE ? correlatedRowCount : maxCorrelatedRowCount)
          && Objects.equals(group.getPluralityValue(column), repair.oldValue())) {
        conflicts.add(
            new Conflict(
                group,
                column,
                new Dispute.Side(repair.newValue(), repair.support()),
                new Dispute.Side(
                    repair.oldValue(), group.getCountedSupport(column, repair.oldValue())),
                null,
                true));
      }
    }
  }

  private void requireGroup(@Nullable Group group) {
    if (group != null && !group.isKnown()) {
      unknownGroups.add(group);
    }
  }
}
