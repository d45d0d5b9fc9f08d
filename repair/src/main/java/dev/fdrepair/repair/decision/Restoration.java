package dev.fdrepair.repair.decision;

import com.google.common.primitives.Ints;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.rules.Rule;
import dev.fdrepair.core.table.RewriteReason;
import dev.fdrepair.repair.decision.model.Candidate;
import dev.fdrepair.repair.decision.model.CellRepair;
import dev.fdrepair.repair.decision.model.Conflict;
import dev.fdrepair.repair.decision.model.Group;
import dev.fdrepair.repair.decision.model.RowTimeline;
import dev.fdrepair.repair.decision.model.RuleIndex;
import dev.fdrepair.repair.decision.model.Support;
import dev.fdrepair.repair.decision.model.ViolatingRow;
import dev.fdrepair.repair.decision.model.Violation;
import dev.fdrepair.repair.decision.statistics.ErrorModel;
import dev.fdrepair.repair.similarity.ValueSimilarity;
import dev.fdrepair.repair.table.NullMarkers;
import dev.fdrepair.repair.table.Recency;
import dev.fdrepair.repair.table.RowCells;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The repair that gives reloaded cells their previous values again, which is the repair of most
 * rows of a nightly pass. The row then is in groups that the last pass accepted, so its history
 * replaces their lookups. The next count finds any of them that has changed since.
 *
 * <p>A <em>block</em> is the cells in which one unread majority has the row's previous values, and
 * the reloaded cells that those determine. So is a key that was reloaded without its dependents.
 * Not thread-safe.
 */
final class Restoration implements RowCells {
  private final RuleIndex rules;
  private final ErrorModel errors;
  private final ViolatingRow row;
  private final RowTimeline timeline;
  private final List<Conflict> conflicts;
  private final int[] reloadedColumns;

  /** The repair of each of the {@link #reloadedColumns}, if it has one. */
  private final @Nullable CellRepair[] repairsByPosition;

  private final List<CellRepair> repairs;

  /** For each block, the index after its last element of {@link #repairs}. */
  private final IntArrayList blockEnds = new IntArrayList(1);

  Restoration(RuleIndex rules, ErrorModel errors, ViolatingRow row, List<Conflict> conflicts) {
    this.rules = rules;
    this.errors = errors;
    this.row = row;
    this.conflicts = conflicts;
    timeline = row.getTimeline();
    reloadedColumns = timeline.listReloadedRuleColumns();
    repairsByPosition = new CellRepair[reloadedColumns.length];
    repairs = new ArrayList<>(reloadedColumns.length);
  }

  /**
   * Returns the candidate that restores all blocks, followed by those that omit one block each.
   * Returns none unless only the first is free of conflicts, and has only groups that the row was
   * in.
   */
  List<Candidate> createCandidates(Candidate unchanged) {
    if (reloadedColumns.length == 0 || !addBlocks()) {
      return List.of();
    }
    Candidate complete = unchanged.withAcceptedValues(repairs);
    if (!complete.getConflicts().isEmpty() || !hasOnlyAcceptedGroups()) {
      return List.of();
    }
    if (blockEnds.size() == 1) {
      return List.of(complete, unchanged);
    }
    List<Candidate> candidates = new ArrayList<>(List.of(complete, unchanged));
    for (int block = 0, start = 0; block < blockEnds.size(); start = blockEnds.getInt(block++)) {
      List<CellRepair> others = new ArrayList<>(repairs);
      others.subList(start, blockEnds.getInt(block)).clear();
      Candidate partial = unchanged.withAcceptedValues(others);
      if (partial.getConflicts().isEmpty()) {
        return List.of();
      }
      candidates.add(partial);
    }
    return candidates;
  }

  /**
   * Returns the unknown groups that the row leaves or enters with the several cells that {@link
   * #createCandidates} has restored. A search would find them one step of a chain at a time.
   */
  List<Group> listPredictedLookups() {
    if (repairs.size() < 2) {
      return List.of();
    }
    List<Group> groups = new ArrayList<>();
    for (CellRepair repair : repairs) {
      int column = repair.column();
      for (int determinant : rules.getDeterminantsWithInput(column)) {
        addIfUnknown(row.findGroup(determinant, row), groups);
        addIfUnknown(row.findGroup(determinant, this), groups);
      }
      for (int determinant : rules.getDeterminantsOf(column)) {
        addIfUnknown(
            rules.isImplied(determinant, column) ? null : row.findGroup(determinant, row), groups);
      }
    }
    return groups;
  }

  @Override
  public @Nullable Value getValue(int column) {
    CellRepair repair = findRepair(column);
    return repair == null ? row.getValue(column) : repair.newValue();
  }

  /** Returns false if a cell of a block cannot be restored. */
  private boolean addBlocks() {
    for (Conflict conflict : conflicts) {
      if (!conflict.getViolation().hasUnreadMajority() || rules.getRule(conflict).isApproximate()) {
        return false;
      }
    }
    for (Group cause = findNextCause(); cause != null; cause = findNextCause()) {
      int start = repairs.size();
      for (Conflict conflict : conflicts) {
        if (conflict.group() == cause && isRestorable(conflict)) {
          addRepair(conflict);
        }
      }
      for (int index = start; index < repairs.size(); index++) {
        if (!addDependents(repairs.get(index))) {
          return false;
        }
      }
      blockEnds.add(repairs.size());
    }
    for (Conflict conflict : conflicts) {
      int column = findMisloadedKey(conflict);
      if (column != RuleIndex.NONE) {
        addKeyRepair(conflict, column);
        blockEnds.add(repairs.size());
      }
    }
    return true;
  }

  /**
   * Returns the key column that has put only this row into the group of {@code conflict}, while
   * none of its dependents has changed, or {@link RuleIndex#NONE}.
   */
  private int findMisloadedKey(Conflict conflict) {
    for (int column : rules.getKeyColumns(conflict.group().getDeterminant())) {
      if (isReloaded(column)
          && conflict.own().support().rowCount() == 1
          && row.isRewritable(column)
          && !row.hasEntered(conflict.group())
          && rules.getPreference(column) == null
          && NullMarkers.isRealValue(rules.getTable(), column, timeline.findPreviousValue(column))
          && NullMarkers.isRealValue(rules.getTable(), conflict.column(), conflict.own().value())
          && !hasReloadedDependent(column)) {
        return column;
      }
    }
    return RuleIndex.NONE;
  }

  private boolean hasReloadedDependent(int keyColumn) {
    for (int determinant : rules.getDeterminantsWithInput(keyColumn)) {
      for (int column : rules.getDependents(determinant)) {
        if (isReloaded(column)) {
          return true;
        }
      }
    }
    return false;
  }

  private void addKeyRepair(Conflict conflict, int column) {
    addRepair(
        new CellRepair(
            column,
            row.getValue(column),
            timeline.findPreviousValue(column),
            RewriteReason.KEY_RECOVERY,
            conflict,
            conflict.own().support().withHistoryOf(row.createKeySupport(column)),
            false,
            Recency.NONE,
            1));
  }

  /** The most upstream group explains a repair, and of several such groups the largest. */
  private @Nullable Group findNextCause() {
    Group cause = null;
    for (Conflict conflict : conflicts) {
      if ((cause == null || precedes(conflict.group(), cause)) && isRestorable(conflict)) {
        cause = conflict.group();
      }
    }
    return cause;
  }

  private boolean precedes(Group group, Group other) {
    int order =
        rules.getDescendantCount(group.getDeterminant())
            - rules.getDescendantCount(other.getDeterminant());
    return order > 0 || (order == 0 && group.getRowCount() > other.getRowCount());
  }

  /** Whether the row has stayed in a group whose majority has the cell's previous value. */
  private boolean isRestorable(Conflict conflict) {
    int column = conflict.column();
    Value value = conflict.conflicting().value();
    return isReloaded(column)
        && row.isRewritable(column)
        && !hasReloadedInput(conflict.group().getDeterminant(), false)
        && Objects.equals(value, timeline.findPreviousValue(column))
        && !rules.getTable().isIgnored(column, value)
        // Only a lookup shows whether other rows confirm a value that fills a gap.
        && (value != null
            || !NullMarkers.isRealValue(rules.getTable(), column, conflict.own().value()));
  }

  /**
   * Restores the reloaded dependents of the groups that {@code keyRepair} returns the row to.
   * Returns false if the history does not show the value of one of those groups.
   */
  private boolean addDependents(CellRepair keyRepair) {
    if (repairs.size() == reloadedColumns.length) {
      return true;
    }
    long loadTime = timeline.getHistory(keyRepair.column()).getWriteTime();
    for (int determinant : rules.getDeterminantsWithInput(keyRepair.column())) {
      for (int column : rules.getDependents(determinant)) {
        if (!isReloaded(column) || hasReloadedInput(determinant, true)) {
          continue;
        }
        Rule rule = rules.getRule(determinant, column);
        Group group = rule.isApproximate() ? null : row.findGroup(determinant, this);
        if (group == null) {
          continue;
        }
        Value value = timeline.findPreviousValue(column);
        if (value == null
            || rules.getTable().isIgnored(column, value)
            || timeline.getHistory(column).getWriteTime() != loadTime
            || group.isKnown()
            || rule.referenceTable() != null
            || rules.findReferenceValue(group, column) != null
            || rules.getPreference(column) != null
            || !row.isRewritable(column)
            || isMisspelled(keyRepair)) {
          return false;
        }
        Support own = row.withCellHistory(keyRepair.support(), determinant, column);
        Support conflictingRows = keyRepair.getNewSupport();
        addRepair(
            new Conflict(
                group,
                column,
                new Violation.Side(row.getValue(column), own),
                new Violation.Side(
                    value,
                    Support.ofUnreadRows(
                        conflictingRows.rowCount(), conflictingRows.weight(), Recency.NONE)),
                null,
                false));
      }
    }
    return true;
  }

  /** A misspelled key was not copied from another row, so its dependents may be real changes. */
  private boolean isMisspelled(CellRepair repair) {
    Value oldValue = repair.oldValue();
    Value newValue = repair.newValue();
    return repair.conflict().violation() != null
        && oldValue != null
        && newValue != null
        && errors.getValueModel(repair.column()).getSimilarityCost(oldValue, newValue)
            >= ValueSimilarity.MIN_VARIANT_SIMILARITY;
  }

  private void addRepair(Conflict conflict) {
    addRepair(conflict.getVote(false));
  }

  private void addRepair(CellRepair repair) {
    repairs.add(repair);
    repairsByPosition[Ints.indexOf(reloadedColumns, repair.column())] = repair;
  }

  /** Whether each rule that has a restored column applies to the row with its previous key. */
  private boolean hasOnlyAcceptedGroups() {
    for (int index = 0;
        repairs.size() < reloadedColumns.length && index < repairs.size();
        index++) {
      int column = repairs.get(index).column();
      for (int determinant : rules.getDeterminantsWithInput(column)) {
        if (hasReloadedInput(determinant, true)) {
          return false;
        }
      }
      for (int determinant : rules.getDeterminantsOf(column)) {
        if (hasReloadedInput(determinant, true)) {
          return false;
        }
      }
    }
    return true;
  }

  private boolean hasReloadedInput(int determinant, boolean omitsRestored) {
    for (int input : rules.getInputs(determinant)) {
      if (omitsRestored ? isReloaded(input) : Ints.contains(reloadedColumns, input)) {
        return true;
      }
    }
    return false;
  }

  /** Whether the cell has a reloaded value that no repair replaces so far. */
  private boolean isReloaded(int column) {
    int position = Ints.indexOf(reloadedColumns, column);
    return position >= 0 && repairsByPosition[position] == null;
  }

  private @Nullable CellRepair findRepair(int column) {
    int position = Ints.indexOf(reloadedColumns, column);
    return position < 0 ? null : repairsByPosition[position];
  }

  private static void addIfUnknown(@Nullable Group group, List<Group> groups) {
    if (group != null && !group.isKnown() && !groups.contains(group)) {
      groups.add(group);
    }
  }
}
