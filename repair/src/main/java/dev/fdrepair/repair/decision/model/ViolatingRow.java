package dev.fdrepair.repair.decision.model;

import com.google.common.collect.Iterables;
import dev.fdrepair.core.Hashes;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.rules.RuleSet;
import dev.fdrepair.core.table.CellOrigin;
import dev.fdrepair.core.table.RowHistory;
import dev.fdrepair.repair.count.GroupKey;
import dev.fdrepair.repair.count.Grouping;
import dev.fdrepair.repair.similarity.ValueSimilarity;
import dev.fdrepair.repair.table.NullMarkers;
import dev.fdrepair.repair.table.Recency;
import dev.fdrepair.repair.table.RowCells;
import it.unimi.dsi.fastutil.longs.Long2ObjectArrayMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A row that the count has selected, with the groups that it has examined in this iteration. One
 * thread at a time may use it.
 *
 * <p>A row sees only the groups that it has requested itself. Its decision therefore does not
 * depend on which other rows share its worker.
 */
public final class ViolatingRow implements RowCells {
  /** A batch's reservation covers longer cells only in the columns under a rule. */
  private static final int MAX_UNRESERVED_CELL_BYTES = 128;

  private static final int MIN_BATCHED_CELL_COUNT = 4;

  private final RuleIndex rules;
  private final int index;
  private final RowTimeline timeline;
  private final @Nullable Value[] cells;
  private final BitSet readColumns = new BitSet();
  private final List<Violation> violations = new ArrayList<>(2);
  private final List<Group> groups = new ArrayList<>(2);

  /** The elements of {@link #groups} that the unchanged row is in. */
  private final List<Group> ownGroups = new ArrayList<>(2);

  private @Nullable Long2ObjectMap<@Nullable Group> reverseLookups;
  private List<Group> sharedGroups = List.of();
  private @Nullable Group unrelatedGroup;
  private @Nullable Group enteredGroup;
  private @Nullable BitSet rejectedColumns;
  private long sourceMask;
  private long primaryKeyHash;
  private boolean hasReverseLookup;
  private boolean hasSuspectKey;
  private boolean stopsPropagation;

  public ViolatingRow(RuleIndex rules, RewriteStates rewrites, int index) {
    this(rules, rewrites, index, rules.getTable().getSnapshot().getHistory(index));
  }

  public ViolatingRow(RuleIndex rules, RewriteStates rewrites, int index, RowHistory history) {
    this.rules = rules;
    this.index = index;
    timeline = new RowTimeline(rules, rewrites, index, history);
    cells = new Value[rules.getColumnCount()];
  }

  /** Returns the row's index in the working table. */
  public int getIndex() {
    return index;
  }

  /** Returns a hash that depends on no seed and no placement. */
  public long hashPrimaryKey() {
    if (primaryKeyHash == 0) {
      primaryKeyHash = rules.getTable().hashPrimaryKey(this);
    }
    return primaryKeyHash;
  }

  public RowTimeline getTimeline() {
    return timeline;
  }

  @Override
  public @Nullable Value getValue(int column) {
    if (!readColumns.get(column)) {
      Value cell = rules.getTable().getValue(index, column);
      if (cell != null
          && cell.getLength() > MAX_UNRESERVED_CELL_BYTES
          && !rules.isUnderRule(column)) {
        return cell;
      }
      readColumns.set(column);
      cells[column] = cell;
    }
    return cells[column];
  }

  /**
   * Reads the unread cells of {@code columns}, which are under rules, with overlapping cache
   * misses.
   */
  public void readCells(int[] columns) {
    int unreadCount = 0;
    for (int column : columns) {
      unreadCount += readColumns.get(column) ? 0 : 1;
    }
    if (unreadCount < MIN_BATCHED_CELL_COUNT) {
      return;
    }
    int[] rows = new int[unreadCount];
    int[] unreadColumns = new int[unreadCount];
    for (int column : columns) {
      if (!readColumns.get(column)) {
        rows[--unreadCount] = index;
        unreadColumns[unreadCount] = column;
      }
    }
    @Nullable Value[] values = rules.getTable().getValues(rows, unreadColumns);
    for (int i = 0; i < values.length; i++) {
      cacheValue(unreadColumns[i], values[i]);
    }
  }

  /** Returns the result of the first call's {@code factory} for a cell of a key. */
  public @Nullable Group findReverseLookup(
      int determinant, int keyColumn, Supplier<@Nullable Group> factory) {
    if (reverseLookups == null) {
      reverseLookups = new Long2ObjectArrayMap<>();
    }
    long key = ((long) determinant << Integer.SIZE) | keyColumn;
    if (!reverseLookups.containsKey(key)) {
      reverseLookups.put(key, factory.get());
    }
    return reverseLookups.get(key);
  }

  /** Whether {@code trust} gives the row more than one vote. */
  public boolean isTrusted() {
    return rules.hasTrustWeights() && rules.getTable().getWeight(index) > 1;
  }

  public long getSourceMask() {
    return sourceMask;
  }

  public void setSourceMask(long sourceMask) {
    this.sourceMask = sourceMask;
  }

  /** Whether the row contradicts most dependents of a key, which the search then replaces first. */
  public boolean hasSuspectKey() {
    return hasSuspectKey;
  }

  public void markSuspectKey() {
    hasSuspectKey = true;
  }

  /**
   * Whether another entity has the row's key of {@code group}, so that the row takes no value from
   * it.
   */
  public boolean sharesWithOtherEntity(Group group) {
    return sharedGroups.contains(group);
  }

  public void setSharedGroups(List<Group> groups) {
    sharedGroups = groups;
  }

  /** Whether the row's entity shares only the key of {@code group} with the other ones in it. */
  public boolean isUnrelatedTo(Group group) {
    return group == unrelatedGroup;
  }

  public void setUnrelatedGroup(Group group) {
    unrelatedGroup = group;
  }

  /** Whether a move has brought the row into {@code group}, so that it keeps that key. */
  public boolean hasEntered(Group group) {
    return group == enteredGroup;
  }

  public void setEnteredGroup(Group group) {
    enteredGroup = group;
  }

  /** Whether the cell is an error that must lose its votes, although a directive favors it. */
  public boolean isRejected(int column) {
    return rejectedColumns != null && rejectedColumns.get(column);
  }

  public void rejectCell(int column) {
    if (rejectedColumns == null) {
      rejectedColumns = new BitSet();
    }
    rejectedColumns.set(column);
  }

  /** Whether a rejected cell has a value that is not missing. */
  public boolean hasRejectedValue() {
    return rejectedColumns != null
        && rejectedColumns.stream()
            .anyMatch(column -> !NullMarkers.isAbsent(rules.getTable(), column, getValue(column)));
  }

  /** Whether a violating group of {@code determinant} has selected the row. */
  public boolean hasViolationUnder(int determinant) {
    return violations.stream()
        .anyMatch(violation -> violation.getGroup().getDeterminant() == determinant);
  }

  /** Keeps the row from passing a value on from one of its groups to another. */
  public void stopPropagation() {
    stopsPropagation = true;
  }

  /**
   * Whether {@link #stopPropagation} forbids a new value in {@code column} from the group of {@code
   * determinant}. It does not apply to a cell that the pass has rewritten or moved to another
   * group.
   */
  public boolean blocksPropagation(int determinant, int column) {
    if (!stopsPropagation || isRewritten(column)) {
      return false;
    }
    boolean hasOtherGroup = false;
    for (int other : rules.getDeterminantsOf(column)) {
      if (Arrays.stream(rules.getInputs(other)).anyMatch(this::isRewritten)) {
        return false;
      }
      hasOtherGroup |=
          other != determinant
              && !rules.isImplied(other, column)
              && !rules.getRule(other, column).isApproximate()
              && findGroup(other, this) != null;
    }
    return hasOtherGroup;
  }

  private boolean isRewritten(int column) {
    return rules.getTable().getCause(index, column) != null;
  }

  /** Adds a violating group of this row. */
  public void addGroup(Group group) {
    ownGroups.add(group);
    groups.add(group);
    int[] keyColumns = rules.getKeyColumns(group.getDeterminant());
    for (int i = 0; i < keyColumns.length; i++) {
      cacheValue(keyColumns[i], group.getKey().values().get(i));
    }
  }

  /** Returns the group that {@link #addGroup} has added after {@code groupIndex} others. */
  public Group getViolatingGroup(int groupIndex) {
    return ownGroups.get(groupIndex);
  }

  /**
   * Like {@link #getValue}, but takes a dependent that is uniform in {@code group} from its counts
   * if the unchanged row is in that group.
   */
  public @Nullable Value getDependentValue(Group group, int column) {
    if (!readColumns.get(column)
        && group.getRowCount() > 0
        && !group.getSummary().isViolated(column)
        && !hasException(column)
        && ownGroups.contains(group)) {
      cacheValue(column, group.getPluralityValue(column));
    }
    return getValue(column);
  }

  /** Adds a violation of one of those groups. */
  public void addViolation(Violation violation) {
    if (!hasException(violation.getColumn())) {
      violations.add(violation);
    }
  }

  /** Saves reading a cell whose value the caller knows. */
  public void cacheValue(int column, @Nullable Value value) {
    readColumns.set(column);
    cells[column] = value;
  }

  /**
   * Returns the violations of the groups that selected the row, ordered by determinant and column.
   */
  public List<Violation> getViolations() {
    return violations;
  }

  /** Whether a user has exempted the cell from the rules. */
  public boolean hasException(int column) {
    return timeline.hasException() && timeline.getHistory(column).exception() != null;
  }

  public boolean isRewritable(int column) {
    return rules.isRewritable(column) && !hasException(column);
  }

  /** Returns the group of {@code determinant} that {@code version} of this row is in, if any. */
  public @Nullable Group findGroup(int determinant, RowCells version) {
    for (int i = 0; version == this && i < ownGroups.size(); i++) {
      if (ownGroups.get(i).getDeterminant() == determinant) {
        return ownGroups.get(i);
      }
    }
    for (int input : rules.getInputs(determinant)) {
      if (hasException(input)) {
        return null;
      }
    }
    Grouping grouping = rules.getDeterminant(determinant).grouping();
    List<Value> key =
        rules.getTable().getKey(version, grouping.getKeyColumns(), grouping.getConditions());
    Group group = key == null ? null : getGroup(determinant, grouping, key);
    if (group != null && version == this) {
      ownGroups.add(group);
    }
    return group;
  }

  /** Returns the unchanged row's group of {@code determinant} if its counts are known. */
  public @Nullable Group findKnownGroup(int determinant) {
    for (int i = 0; i < ownGroups.size(); i++) {
      if (ownGroups.get(i).getDeterminant() == determinant && ownGroups.get(i).isKnown()) {
        return ownGroups.get(i);
      }
    }
    return null;
  }

  /** Returns the row's only instance of a group, which may be unknown. */
  public Group getGroup(int determinant, Grouping grouping, List<Value> key) {
    for (int i = 0; i < groups.size(); i++) {
      Group group = groups.get(i);
      if (group.getDeterminant() == determinant
          && hasEqualValues(group.getKey().values(), key)
          && (determinant != RuleIndex.NONE || group.getKey().grouping().equals(grouping))) {
        return group;
      }
    }
    hasReverseLookup |= determinant == RuleIndex.NONE;
    groups.add(new Group(determinant, new GroupKey(grouping, key), null));
    return groups.getLast();
  }

  /** Returns this row's own contribution to the support of its value in a group. */
  public Support createSupport(int determinant, int column) {
    return createSupport(determinant, column, createEntityMask(determinant));
  }

  /** Returns {@code rows} as the holders of this row's value of a dependent, with its history. */
  public Support withCellHistory(Support rows, int determinant, int column) {
    // The entity mask takes a read of further cells, and is part of the history only for an edit.
    long entityMask = timeline.getEditTime(column) == 0 ? 0 : createEntityMask(determinant);
    return rows.withHistoryOf(createSupport(determinant, column, entityMask));
  }

  private Support createSupport(int determinant, int column, long entityMask) {
    Support.RowStates states = timeline.createStates(determinant, column);
    boolean hasMoved = states.movedCount() > 0;
    // An edit of a protected cell cannot spread, so it does not outrank the other rows.
    boolean canSpread = rules.isRewritable(column);
    long editTime = canSpread ? timeline.getEditTime(column) : 0;
    boolean isOwnEdit =
        editTime != 0
            && timeline.getHistory(column).getOrigin() == CellOrigin.EDIT
            && (!hasMoved || timeline.isNewEdit(column));
    return Support.ofRow(
        rules.getTable().getWeight(index),
        sourceMask,
        entityMask,
        Support.Edits.of(
            isOwnEdit ? 1 : 0,
            isOwnEdit ? RowTimeline.createEditMask(entityMask, editTime) : 0,
            hasMoved || !canSpread ? Recency.NONE : getLastChangeTime(determinant, column)),
        timeline.createLoads(determinant, column, sourceMask),
        states);
  }

  /** Returns the support of a cell as a key, outside any vote. */
  public Support createKeySupport(int column) {
    return Support.ofRow(
        1,
        sourceMask,
        0,
        Support.Edits.of(
            timeline.isNewEdit(column) ? 1 : 0,
            0,
            rules.prefersNewest(column) && !isRejected(column)
                ? timeline.getRecency(column)
                : Recency.NONE),
        Support.Loads.NONE,
        timeline.findRewrite(column) == null
            ? Support.RowStates.NONE
            : Support.RowStates.REWRITTEN);
  }

  /** Extends {@code requests} by the unknown groups of determinants that the row has examined. */
  public void addUnknownGroups(List<Group> requests) {
    for (Group group : groups) {
      if (!group.isKnown()
          && group.getDeterminant() != RuleIndex.NONE
          && !requests.contains(group)) {
        requests.add(group);
      }
    }
  }

  /** Whether the row has prepared a reverse lookup. */
  public boolean hasReverseLookup() {
    return hasReverseLookup;
  }

  /** Returns the mask of the row's entity within a group of {@code determinant}, or 0. */
  public long createEntityMask(int determinant) {
    int parent = rules.getParent(determinant);
    if (parent == RuleIndex.NONE) {
      return 0;
    }
    long hash = 0;
    for (int column : rules.getKeyColumns(parent)) {
      hash = Hashes.combineHashes(hash, Objects.hashCode(getValue(column)));
    }
    return Support.createMask(hash);
  }

  /** Unlike {@link List#equals}, this allocates no iterator. */
  private static boolean hasEqualValues(List<Value> left, List<Value> right) {
    boolean isEqual = left.size() == right.size();
    for (int i = 0; isEqual && i < left.size(); i++) {
      isEqual = left.get(i).equals(right.get(i));
    }
    return isEqual;
  }

  /**
   * Under {@code prefer latest} a NULL is a gap, unless it is part of a record that wins another
   * column with the same determinants.
   */
  private long getLastChangeTime(int determinant, int column) {
    if (rules.getPreference(column) instanceof RuleSet.PreferLatest
        && NullMarkers.isMissingValue(rules.getTable(), column, getValue(column))
        && !rules.getTable().isIgnored(column, getValue(column))) {
      for (Violation violation : violations) {
        Value value = getValue(violation.getColumn());
        if (violation.getGroup().getDeterminant() == determinant
            && rules.getPreference(violation.getColumn()) instanceof RuleSet.PreferLatest
            && Arrays.equals(
                rules.getDeterminantsOf(column), rules.getDeterminantsOf(violation.getColumn()))
            && value != null
            && value.equals(violation.getGroup().getPluralityValue(violation.getColumn()))
            && replacesDissimilarValue(violation, value)) {
          return timeline.getLastChangeTime(determinant, violation.getColumn());
        }
      }
    }
    // One cleared cell does not erase an identifier from the other rows.
    boolean clearsKey =
        getValue(column) == null
            && rules.getDeterminantsWithInput(column).length > 0
            && !rules.prefersNewest(column);
    return clearsKey ? Recency.NONE : timeline.getLastChangeTime(determinant, column);
  }

  /** A value that may be a typo does not show that the rest of its record has changed. */
  private static boolean replacesDissimilarValue(Violation violation, Value value) {
    return Iterables.any(
        violation.getGroup().getSummary().getColumn(violation.getColumn()).topValues(),
        other ->
            !other.value().equals(value)
                && !ValueSimilarity.isOneKeystrokeApart(value, other.value()));
  }
}
