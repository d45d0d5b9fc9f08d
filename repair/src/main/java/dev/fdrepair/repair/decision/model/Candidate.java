package dev.fdrepair.repair.decision.model;

import com.google.common.primitives.Ints;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.rules.Rule;
import dev.fdrepair.core.table.RewriteReason;
import dev.fdrepair.repair.similarity.ValueSimilarity;
import dev.fdrepair.repair.table.Recency;
import dev.fdrepair.repair.table.RowCells;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A candidate repair of one row. It claims that the changed row is right, and that the rows which
 * still conflict with it are wrong. It describes the groups as they were known when it was created.
 * One thread at a time may use the candidates of a row.
 */
public final class Candidate implements RowCells {
  /** A change of the row's group under one determinant. Either group may be absent. */
  public record Move(int determinant, @Nullable Group source, @Nullable Group target) {}

  // Estimates of the heap: a candidate with its empty lists, and the objects that it can create.
  private static final int CANDIDATE_BYTES = 256;
  private static final int LIST_ELEMENT_BYTES = 6;
  private static final int REPAIR_BYTES = 64;
  private static final int MOVE_BYTES = 32;
  private static final int CONFLICT_BYTES = 256;

  // These stay empty. With one class of list, the compiler inlines the loops and their iterators.
  private static final List<CellRepair> NO_REPAIRS = new ArrayList<>();
  private static final List<Move> NO_MOVES = new ArrayList<>();
  private static final List<Group> NO_GROUPS = new ArrayList<>();

  private final RuleIndex rules;
  private final LongConsumer allocationListener;
  private final ViolatingRow row;
  private final List<Conflict> initialConflicts;
  private final List<CellRepair> repairs;
  private final List<Move> moves;
  private final List<Conflict> conflicts;
  private List<Group> unknownGroups = NO_GROUPS;
  private final long correlatedRowCount;
  private final long maxCorrelatedRowCount;

  /** Has bit {@code column % 64} for each repaired column. */
  private final long columnFilter;

  /** The same for those columns and for the inputs of each group whose value the row takes. */
  private final long frozenColumnFilter;

  /** Has bit {@code determinant % 64} for each move. */
  private long moveFilter;

  private boolean hasUnknownTarget;
  private int heapBytes;

  // The extensions that withRepairs has created, as a linked list.
  private @Nullable Candidate firstChild;
  private @Nullable Candidate nextSibling;

  // The costs, which are NaN until the search has computed them.
  private double ownCost = Double.NaN;
  private double conflictingRowCost = Double.NaN;
  private double lossCost = Double.NaN;

  /**
   * Creates the candidate that leaves a row with {@code initialConflicts} unchanged.
   *
   * @param allocationListener receives the estimated bytes of each new extension, at any depth
   */
  public Candidate(
      RuleIndex rules,
      ViolatingRow row,
      List<Conflict> initialConflicts,
      LongConsumer allocationListener) {
    this.allocationListener = allocationListener;
    this.rules = rules;
    this.row = row;
    this.initialConflicts = initialConflicts;
    repairs = NO_REPAIRS;
    moves = NO_MOVES;
    frozenColumnFilter = 0;
    conflicts = initialConflicts;
    correlatedRowCount = 1;
    maxCorrelatedRowCount = 1;
    columnFilter = 0;
  }

  private Candidate(Candidate parent, List<CellRepair> furtherRepairs, boolean examinesGroups) {
    rules = parent.rules;
    allocationListener = parent.allocationListener;
    row = parent.row;
    initialConflicts = parent.initialConflicts;
    repairs = new ArrayList<>(parent.repairs.size() + furtherRepairs.size());
    for (int i = 0; i < parent.repairs.size(); i++) {
      repairs.add(parent.repairs.get(i));
    }
    moves = new ArrayList<>(parent.moves.size());
    conflicts = new ArrayList<>(0);
    long changedFilter = 0;
    long inputFilter = 0;
    long rowCount = parent.correlatedRowCount;
    for (int i = 0; i < furtherRepairs.size(); i++) {
      CellRepair repair = furtherRepairs.get(i);
      repairs.add(repair);
      changedFilter |= 1L << repair.column();
      inputFilter |=
          repair.reason() == RewriteReason.VOTE
              ? rules.getInputFilter(repair.conflict().group().getDeterminant())
              : 0;
      rowCount = Math.max(rowCount, repair.support().rowCount());
    }
    columnFilter = parent.columnFilter | changedFilter;
    frozenColumnFilter = parent.frozenColumnFilter | changedFilter | inputFilter;
    correlatedRowCount = rowCount;
    maxCorrelatedRowCount =
        Math.max(
            rowCount,
            parent.repairs.isEmpty() ? boundCorrelatedRows() : parent.maxCorrelatedRowCount);
    for (int i = 0; i < repairs.size(); i++) {
      if (examinesGroups) {
        addMoves(repairs.get(i).column(), parent, changedFilter);
      } else {
        addUnexaminedMoves(repairs.get(i).column());
      }
    }
    for (int i = 0; i < initialConflicts.size(); i++) {
      if (!resolvesConflict(initialConflicts.get(i))) {
        conflicts.add(initialConflicts.get(i));
      }
    }
    for (int i = 0; examinesGroups && i < moves.size(); i++) {
      Move move = moves.get(i);
      addConflictsOfTarget(
          move, parent, move.equals(parent.findMove(move.determinant())) ? changedFilter : -1L);
    }
    for (int i = 0; i < repairs.size(); i++) {
      addPropagations(repairs.get(i), examinesGroups);
    }
    heapBytes +=
        CANDIDATE_BYTES
            + REPAIR_BYTES * furtherRepairs.size()
            + MOVE_BYTES * moves.size()
            + LIST_ELEMENT_BYTES * (repairs.size() + conflicts.size() + unknownGroups.size());
  }

  /**
   * Returns this candidate with further repairs, of other columns. It returns an earlier result,
   * with its costs, unless one of that candidate's unknown groups has become known.
   */
  public Candidate withRepairs(List<CellRepair> furtherRepairs) {
    for (Candidate child = firstChild; child != null; child = child.nextSibling) {
      if (child.endsWith(repairs.size(), furtherRepairs) && child.isCurrent()) {
        return child;
      }
    }
    var child = new Candidate(this, furtherRepairs, true);
    allocationListener.accept(child.heapBytes);
    child.nextSibling = firstChild;
    firstChild = child;
    return child;
  }

  /**
   * Returns this candidate with repairs that return the row to groups which have accepted it. The
   * result takes no evidence from those groups, and neither group of its moves is present.
   */
  public Candidate withAcceptedValues(List<CellRepair> furtherRepairs) {
    return new Candidate(this, furtherRepairs, false);
  }

  /**
   * Drops the extensions that a lookup would outdate, and all but {@code maxCount} of the others,
   * so that a waiting row does not retain them. Returns the number that remain.
   */
  public int retainExtensions(int maxCount) {
    int count = 0;
    Candidate kept = null;
    for (Candidate child = firstChild, next; child != null; child = next) {
      next = child.nextSibling;
      if (child.unknownGroups.isEmpty() && count < maxCount) {
        count += 1 + child.retainExtensions(maxCount - count - 1);
        child.nextSibling = kept;
        kept = child;
      }
    }
    firstChild = kept;
    return count;
  }

  /** Returns the estimated bytes of the retained extensions, at any depth. */
  public long estimateExtensionBytes() {
    long byteCount = 0;
    for (Candidate child = firstChild; child != null; child = child.nextSibling) {
      byteCount += child.heapBytes + child.estimateExtensionBytes();
    }
    return byteCount;
  }

  /** Returns the cost of the errors that this candidate claims in its own row. */
  public double getOwnCost() {
    return ownCost;
  }

  public void setOwnCost(double cost) {
    ownCost = cost;
  }

  /**
   * Sets the remaining costs.
   *
   * @param conflictingRowCost the cost of the errors that it claims in the rows that still conflict
   *     with it
   * @param lossCost the logarithm of the harm that it does if it is wrong
   */
  public void setOtherCosts(double conflictingRowCost, double lossCost) {
    this.conflictingRowCost = conflictingRowCost;
    this.lossCost = lossCost;
  }

  /** Returns the negative log probability, up to a constant that a row's candidates share. */
  public double getErrorCost() {
    return ownCost + conflictingRowCost;
  }

  /** Returns the cost by which a repair is chosen. */
  public double getTotalCost() {
    return ownCost + conflictingRowCost + lossCost;
  }

  public ViolatingRow getRow() {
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
    List<Group> groups = new ArrayList<>(conflicts.size());
    for (Conflict conflict : conflicts) {
      groups.add(conflict.group());
    }
    for (Move move : moves) {
      if (move.source() == null
          && move.target() != null
          && move.target().isKnown()
          && move.target().getSummary().hasDispersedColumn()) {
        groups.add(move.target());
      }
    }
    return groups.isEmpty() ? NO_GROUPS : groups;
  }

  /** Whether the row enters a group whose values are unknown. */
  public boolean hasUnknownTarget() {
    return hasUnknownTarget;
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

  /** A candidate changes a cell once, and does not leave a group whose values it has taken. */
  public boolean canChange(int column) {
    for (int i = 0; (frozenColumnFilter & (1L << column)) != 0 && i < repairs.size(); i++) {
      CellRepair repair = repairs.get(i);
      if (repair.column() == column
          || (repair.reason() == RewriteReason.VOTE
              && Ints.contains(
                  rules.getInputs(repair.conflict().group().getDeterminant()), column))) {
        return false;
      }
    }
    return row.isRewritable(column);
  }

  /** Returns the first repair of an input of the moved {@code determinant}. */
  public CellRepair getKeyRepair(int determinant) {
    int index = 0;
    while (!Ints.contains(rules.getInputs(determinant), repairs.get(index).column())) {
      index++;
    }
    return repairs.get(index);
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

  /**
   * Whether the row takes the conflicting value of one of its initial conflicts, or leaves the
   * group.
   */
  public boolean resolvesConflict(Conflict conflict) {
    return hasMove(conflict.group().getDeterminant())
        || Objects.equals(getValue(conflict.column()), conflict.conflicting().value());
  }

  /** Whether the row keeps both its value and the group of one of its initial conflicts. */
  public boolean keepsValue(Conflict conflict) {
    return !hasMove(conflict.group().getDeterminant()) && findRepair(conflict.column()) == null;
  }

  /** Whether both candidates give the row the same cells. */
  public boolean hasSameResult(Candidate other) {
    if (columnFilter != other.columnFilter || repairs.size() != other.repairs.size()) {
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

  /** Bounds the rows that share all conflicting values in the first repair's group. */
  private long boundCorrelatedRows() {
    if (repairs.isEmpty()) {
      return 0;
    }
    Group group = repairs.getFirst().conflict().group();
    long rowCount = Long.MAX_VALUE;
    for (Conflict conflict : initialConflicts) {
      if (conflict.group() == group) {
        rowCount =
            Math.min(rowCount, boundRowCount(group, conflict.column(), conflict.own().value()));
      }
    }
    return rowCount == Long.MAX_VALUE ? 0 : rowCount;
  }

  /** A value that is not among the top values has at most as many rows as the last of those. */
  private static long boundRowCount(Group group, int column, @Nullable Value value) {
    long rowCount = group.countRows(column, value);
    return rowCount > 0 || value == null
        ? rowCount
        : group.getSummary().getColumn(column).topValues().getLast().rowCount();
  }

  private boolean endsWith(int prefixLength, List<CellRepair> suffix) {
    if (repairs.size() != prefixLength + suffix.size()) {
      return false;
    }
    for (int i = 0; i < suffix.size(); i++) {
      CellRepair repair = repairs.get(prefixLength + i);
      CellRepair other = suffix.get(i);
      if (repair.column() != other.column()
          || repair.reason() != other.reason()
          || repair.conflict().group() != other.conflict().group()
          || !repair.equals(other)) {
        return false;
      }
    }
    return true;
  }

  private boolean isCurrent() {
    for (int i = 0; i < unknownGroups.size(); i++) {
      if (unknownGroups.get(i).isKnown()) {
        return false;
      }
    }
    return true;
  }

  private boolean hasMove(int determinant) {
    return (moveFilter & (1L << determinant)) != 0
        && (rules.getDeterminantCount() <= Long.SIZE || findMove(determinant) != null);
  }

  private @Nullable Move findMove(int determinant) {
    for (int i = 0; (moveFilter & (1L << determinant)) != 0 && i < moves.size(); i++) {
      if (moves.get(i).determinant() == determinant) {
        return moves.get(i);
      }
    }
    return null;
  }

  /** A move is that of {@code parent} unless {@code changedFilter} has one of its inputs. */
  private void addMoves(int column, Candidate parent, long changedFilter) {
    for (int determinant : rules.getDeterminantsWithInput(column)) {
      if (hasMove(determinant)) {
        continue;
      }
      boolean hasChangedInput = (changedFilter & rules.getInputFilter(determinant)) != 0;
      Move move =
          hasChangedInput
              ? new Move(
                  determinant, row.findGroup(determinant, row), row.findGroup(determinant, this))
              : parent.findMove(determinant);
      if (move != null && move.source() != move.target()) {
        moves.add(move);
        moveFilter |= 1L << determinant;
        requireGroup(move.source());
        requireGroup(move.target());
        hasUnknownTarget |= move.target() != null && !move.target().isKnown();
      }
    }
  }

  private void addUnexaminedMoves(int column) {
    for (int determinant : rules.getDeterminantsWithInput(column)) {
      if (!hasMove(determinant)
          && (Ints.contains(rules.getKeyColumns(determinant), column)
              || row.findGroup(determinant, row) != row.findGroup(determinant, this))) {
        moves.add(new Move(determinant, null, null));
        moveFilter |= 1L << determinant;
      }
    }
  }

  /**
   * An approximate rule does not constrain a row that enters its group; the next vote does. The
   * columns outside {@code changedFilter} have the conflicts that they have in {@code parent}.
   */
  private void addConflictsOfTarget(Move move, Candidate parent, long changedFilter) {
    Group group = move.target();
    if (group == null || !group.isKnown()) {
      return;
    }
    long inheritedFilter = 0;
    for (int i = 0; changedFilter != -1L && i < parent.conflicts.size(); i++) {
      Conflict conflict = parent.conflicts.get(i);
      inheritedFilter |= conflict.group() == group ? 1L << conflict.column() : 0;
    }
    if (changedFilter == -1L && group.getRowCount() > 0) {
      row.readCells(rules.getDependents(move.determinant()));
    }
    for (int column : rules.getDependents(move.determinant())) {
      if ((changedFilter & (1L << column)) == 0) {
        for (int i = 0;
            (inheritedFilter & (1L << column)) != 0 && i < parent.conflicts.size();
            i++) {
          Conflict conflict = parent.conflicts.get(i);
          if (conflict.group() == group && conflict.column() == column) {
            conflicts.add(conflict);
          }
        }
        continue;
      }
      Rule rule = rules.getRule(move.determinant(), column);
      Value reference = rules.findReferenceValue(group, column);
      if (rule.isApproximate()
          || (reference == null && group.countCells(column) == 0)
          || row.hasException(column)) {
        continue;
      }
      Value expected = reference != null ? reference : group.getPluralityValue(column);
      if (!Objects.equals(expected, getValue(column))
          && (reference != null || !awaitsVote(group, column, expected))) {
        Support own =
            row.withCellHistory(
                getKeyRepair(move.determinant()).support(), move.determinant(), column);
        heapBytes += CONFLICT_BYTES;
        conflicts.add(
            new Conflict(
                group,
                column,
                new Violation.Side(getValue(column), own),
                new Violation.Side(expected, group.getCountedSupport(column, expected)),
                null,
                false));
      }
    }
  }

  /** One row's newest value may yet be rejected as a typo, so an entering row waits for a vote. */
  private boolean awaitsVote(Group group, int column, @Nullable Value newest) {
    if (!rules.prefersLatest(column) || group.countRows(column, newest) != 1) {
      return false;
    }
    Value value = getValue(column);
    return group.getSummary().getColumn(column).distinctCount() > 1
        || (value != null && newest != null && ValueSimilarity.isSpellingVariant(newest, value));
  }

  /** Finds the groups that the row stays in and in which further rows hold the old value. */
  private void addPropagations(CellRepair repair, boolean examinesGroups) {
    int column = repair.column();
    for (int determinant : rules.getDeterminantsOf(column)) {
      boolean isCause =
          repair.reason() == RewriteReason.VOTE
              && determinant == repair.conflict().group().getDeterminant();
      Group group =
          isCause || hasMove(determinant) || rules.isImplied(determinant, column)
              ? null
              : examinesGroups ? row.findGroup(determinant, row) : row.findKnownGroup(determinant);
      requireGroup(group);
      Support conflictingRows = group == null ? null : findRemainingSupport(group, repair);
      if (group != null && conflictingRows != null) {
        heapBytes += CONFLICT_BYTES;
        conflicts.add(
            new Conflict(
                group,
                column,
                new Violation.Side(repair.newValue(), repair.support()),
                new Violation.Side(repair.oldValue(), conflictingRows),
                null,
                true));
      }
    }
  }

  /**
   * Returns the support of the old value if further rows or a reference keep it in {@code group}.
   */
  private @Nullable Support findRemainingSupport(Group group, CellRepair repair) {
    int column = repair.column();
    Value oldValue = repair.oldValue();
    if (group.countRows(column, oldValue)
            > (repair.reason() == RewriteReason.VOTE ? correlatedRowCount : maxCorrelatedRowCount)
        && Objects.equals(group.getPluralityValue(column), oldValue)) {
      return group.getCountedSupport(column, oldValue);
    }
    return oldValue != null && oldValue.equals(rules.findReferenceValue(group, column))
        ? Support.ofUnreadRows(correlatedRowCount, correlatedRowCount, Recency.NONE)
        : null;
  }

  private void requireGroup(@Nullable Group group) {
    if (group != null && !group.isKnown()) {
      unknownGroups = unknownGroups.isEmpty() ? new ArrayList<>(4) : unknownGroups;
      unknownGroups.add(group);
    }
  }
}
