package dev.fdrepair.repair.inference;

import dev.fdrepair.core.Value;
import dev.fdrepair.repair.count.ColumnSummary;
import dev.fdrepair.repair.count.GroupKey;
import dev.fdrepair.repair.count.GroupSummary;
import dev.fdrepair.repair.count.Grouping;
import dev.fdrepair.repair.count.ValueTally;
import dev.fdrepair.repair.table.Recency;
import dev.fdrepair.repair.table.RowCells;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What is known about one examined row: its cells, its conflicts and the groups that it has
 * considered. Cells and groups are loaded on first use. One thread uses it at a time.
 */
final class RowEvidence {
  /** NULL competes like any other value in a column where a correct NULL costs less than this. */
  private static final double NULLABLE_COLUMN_COST = 5;

  /**
   * In a large group, independent errors give the same wrong value to up to one in so many rows.
   */
  private static final int MIN_ROWS_PER_CHANCE_ERROR = 100;

  private final InferenceModel model;
  private final int row;
  private final int weight;
  private final @Nullable Value[] cells;
  private final @Nullable Group[] currentGroups;
  private final Map<GroupKey, Group> otherGroups = new HashMap<>();
  private final List<Conflict> conflicts = new ArrayList<>();
  private final List<List<Conflict>> conflictsByGroup = new ArrayList<>();
  private final BitSet conflictColumns = new BitSet();
  private final BitSet conflictDeterminants = new BitSet();
  private long cohortWeight = Long.MAX_VALUE;

  /** For each column, the costs of the row's own value and of the latest other value. */
  private @Nullable ValueCost @Nullable [] valueCosts;

  /**
   * Creates the evidence from the violating groups for which the row was selected.
   *
   * @param includesMajorities whether a cell that holds its group's winner has a conflict as well
   */
  RowEvidence(InferenceModel model, SelectedRow selected, boolean includesMajorities) {
    this.model = model;
    row = selected.row();
    weight = model.table().getWeight(row);
    cells = selected.cells();
    currentGroups = new Group[model.rules().getDeterminantCount()];
    for (Group group : selected.groups()) {
      currentGroups[group.getDeterminant().index()] = group;
      int firstIndex = conflicts.size();
      addConflicts(group, includesMajorities);
      if (conflicts.size() > firstIndex) {
        conflictsByGroup.add(List.copyOf(conflicts.subList(firstIndex, conflicts.size())));
      }
    }
  }

  InferenceModel getModel() {
    return model;
  }

  int getRow() {
    return row;
  }

  List<Conflict> getConflicts() {
    return conflicts;
  }

  List<List<Conflict>> getConflictsByGroup() {
    return conflictsByGroup;
  }

  boolean hasConflict(int column) {
    return conflictColumns.get(column);
  }

  boolean isViolating(int determinant) {
    return conflictDeterminants.get(determinant);
  }

  /**
   * Returns the weight of the rows that suggest another value for {@code column}. Without a
   * conflict in that column they do so indirectly, and the weakest conflict stands for them.
   */
  long getCompetingWeight(int column) {
    long directWeight = 0;
    long minWeight = Long.MAX_VALUE;
    for (Conflict conflict : conflicts) {
      minWeight = Math.min(minWeight, conflict.weight());
      if (conflict.column() == column) {
        directWeight = Math.max(directWeight, conflict.weight());
      }
    }
    return Math.max(directWeight, minWeight);
  }

  long getCohortWeight() {
    return cohortWeight;
  }

  @Nullable Value getValue(int column) {
    Value value = cells[column];
    if (value == null) {
      value = model.table().getValue(row, column);
      cells[column] = value;
    }
    return value;
  }

  /**
   * Drops what can be derived again, before the row waits for {@code requests}. The collector would
   * otherwise copy it during the exchange rounds.
   */
  void releaseCaches(Collection<Group> requests) {
    valueCosts = null;
    otherGroups.values().removeIf(group -> !group.isKnown() && !requests.contains(group));
    otherGroups.values().forEach(Group::releaseCache);
    for (Group group : currentGroups) {
      if (group != null) {
        group.releaseCache();
      }
    }
  }

  ValueCost getValueCost(int column, @Nullable Value value) {
    if (valueCosts == null) {
      valueCosts = new ValueCost[2 * cells.length];
    }
    int index = 2 * column + (Objects.equals(value, cells[column]) ? 0 : 1);
    ValueCost cost = valueCosts[index];
    if (cost == null || !Objects.equals(cost.value(), value)) {
      cost = new ValueCost(model.errors().getValueModel(column), value);
      valueCosts[index] = cost;
    }
    return cost;
  }

  /**
   * Returns the weight of the rows of a current, known group that hold this row's value. Rows that
   * are too many to repeat one error, and a tiny part of the group, share it by chance and are not
   * counted.
   */
  long getOwnWeight(Group group, int column) {
    long groupWeight = group.getSummary().weight();
    if (group.getKey().grouping().getValueColumns().isEmpty()
        || !group.getSummary().isViolated(column)) {
      return groupWeight;
    }
    long sharedWeight = group.getWeight(column, getValue(column));
    boolean isSharedByChance =
        sharedWeight > Group.MAX_CONTESTED_ROW_COUNT
            && sharedWeight <= groupWeight / MIN_ROWS_PER_CHANCE_ERROR;
    return isSharedByChance ? weight : Math.max(weight, sharedWeight);
  }

  /** Whether the cell is neither protected nor a candidate of a {@code prefer} directive. */
  boolean isEditable(int column) {
    return model.rules().isRewritable(column)
        && model.table().getRecency(row, column) == Recency.NONE;
  }

  /**
   * Returns the row's group under {@code determinant}, or null if it is in none. Of a group that
   * the row agrees with, only the size is looked up, unless a cohort may have outvoted the correct
   * value.
   */
  @Nullable Group findCurrentGroup(int determinant) {
    if (currentGroups[determinant] == null) {
      GroupKey key =
          findKey(
              cohortWeight == 1
                  ? model.rules().getSizeGrouping(determinant)
                  : model.rules().getDeterminant(determinant).grouping(),
              this::getValue);
      currentGroups[determinant] =
          key == null ? null : new Group(model.rules().getDeterminant(determinant), key);
    }
    return currentGroups[determinant];
  }

  /** Returns the group of {@code editedCells}, which differ from the row's in the determinant. */
  @Nullable Group findNewGroup(int determinant, RowCells editedCells) {
    GroupKey key = findKey(model.rules().getDeterminant(determinant).grouping(), editedCells);
    return key == null ? null : getOtherGroup(determinant, key);
  }

  /** Returns the same object for every request of {@code key}, so that it keeps its summary. */
  Group getOtherGroup(int determinant, GroupKey key) {
    return otherGroups.computeIfAbsent(
        key, _ -> new Group(model.rules().getDeterminant(determinant), key));
  }

  /**
   * Adds a conflict for each group that a lookup has shown to hold a minority value in {@code
   * column}, and returns these conflicts.
   */
  List<Conflict> addMinorityConflicts(int column) {
    int firstIndex = conflicts.size();
    for (int determinant : model.rules().getUpstreamDeterminants(column)) {
      Group group = currentGroups[determinant];
      if (group != null
          && group.isKnown()
          && getOwnWeight(group, column) < group.getSummary().weight()
          && findCurrentConflict(group, column) == null
          && group.isContestable(column)) {
        addConflict(group, column);
      }
    }
    return List.copyOf(conflicts.subList(firstIndex, conflicts.size()));
  }

  @Nullable Conflict findCurrentConflict(Group group, int column) {
    if (!hasConflict(column)) {
      return null;
    }
    for (Conflict conflict : conflicts) {
      if (conflict.column() == column && conflict.group().equals(group)) {
        return conflict;
      }
    }
    return null;
  }

  /** Returns the strongest value of a known group other than {@code value}, or null if none. */
  @Nullable Conflict findCompetitor(Group group, int column, @Nullable Value value) {
    ColumnSummary counts = group.getColumn(column);
    long nullWeight = value == null ? 0 : counts.nullWeight();
    for (ValueTally tally : counts.topValues()) {
      if (!tally.value().equals(value) && !isNullStronger(column, nullWeight, tally.weight())) {
        return new Conflict(group, column, tally.value(), tally.weight());
      }
    }
    return nullWeight == 0 ? null : new Conflict(group, column, null, nullWeight);
  }

  /** Whether NULL cells of {@code nullWeight} outvote a value of {@code valueWeight}. */
  boolean isNullStronger(int column, long nullWeight, long valueWeight) {
    return nullWeight >= ColumnSummary.NULL_MAJORITY_FACTOR * valueWeight
        || (nullWeight > valueWeight && isNullable(column));
  }

  boolean isNullable(int column) {
    return model.errors().getValueModel(column).getFrequencyCost(null) < NULLABLE_COLUMN_COST;
  }

  private @Nullable GroupKey findKey(Grouping grouping, RowCells rowCells) {
    List<Value> values =
        model.table().getKey(rowCells, grouping.getKeyColumns(), grouping.getConditions());
    return values == null ? null : new GroupKey(grouping, values);
  }

  private void addConflict(Group group, int column) {
    conflicts.add(Objects.requireNonNull(findCompetitor(group, column, getValue(column))));
    conflictColumns.set(column);
    conflictDeterminants.set(group.getDeterminant().index());
  }

  private void addConflicts(Group group, boolean includesMajorities) {
    GroupSummary summary = group.getSummary();
    for (int column : model.rules().getDependents(group.getDeterminant().index())) {
      if (summary.isViolated(column)
          && (includesMajorities || group.isDissenting(column, getValue(column)))) {
        addConflict(group, column);
        cohortWeight = Math.min(cohortWeight, getOwnWeight(group, column));
      }
    }
  }
}
