package dev.fdrepair.repair.decision.model;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.rules.Rule;
import dev.fdrepair.repair.collective.GroupIds;
import dev.fdrepair.repair.count.ValueAggregate;
import dev.fdrepair.repair.similarity.ValueSimilarity;
import dev.fdrepair.repair.table.NullMarkers;
import dev.fdrepair.repair.table.Recency;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * One violated column of one group, during one iteration. The rows of a batch share the instance,
 * and every batch that has such rows holds an equal one. It does not change during a search.
 */
public final class Violation {
  /** A value, or NULL, with the evidence for it. */
  public record Side(@Nullable Value value, Support support) {
    /** Returns the value of a side that is not NULL. */
    public Value getValue() {
      return Objects.requireNonNull(value);
    }
  }

  /**
   * The result of the vote.
   *
   * @param lead the log odds of {@code value} against its strongest conflicting value
   */
  public record Verdict(@Nullable Value value, double lead) {}

  private static final int MAX_LOSING_MARKER_RATIO = 2;

  private final RuleIndex rules;
  private final Group group;
  private final int column;
  private int index;

  /** In descending order of their claim to win. */
  private List<Side> sides = List.of();

  private Map<Value, Violation> leadingChangesByValue = Map.of();
  private @Nullable Value unexplainedKey;
  private boolean hasRejectedSide;
  private boolean isIndependent;
  private boolean hasUnreadMajority;
  private @Nullable Value majorityValue;
  private @Nullable Support majoritySample;
  private boolean isPrescribed;
  private boolean excludesNull;
  private @Nullable Verdict verdict;

  public Violation(RuleIndex rules, Group group, int column) {
    this.rules = rules;
    this.group = group;
    this.column = column;
  }

  public Group getGroup() {
    return group;
  }

  public int getColumn() {
    return column;
  }

  public Rule getRule() {
    return rules.getRule(group.getDeterminant(), column);
  }

  /** Whether the rule has a reference table, or a reviewer has resolved the group. */
  public boolean hasReference() {
    return getRule().referenceTable() != null || rules.findReferenceValue(group, column) != null;
  }

  /** Returns the bytes that identify this violation on all workers. */
  public Value getId() {
    return GroupIds.encodeGroup(getRule().index(), group.getKey().values());
  }

  /** Returns the index of this violation in its batch. */
  public int getIndex() {
    return index;
  }

  public void setIndex(int index) {
    this.index = index;
  }

  /**
   * Takes the sides of the rows that all workers have read, and adds the majority that they have
   * not.
   */
  public void setSides(List<Side> readSides, InferenceParameters parameters) {
    sides = new ArrayList<>(readSides.size() + 1);
    Value plurality = group.getPluralityValue(column);
    majorityValue = plurality;
    Support counted = group.getCountedSupport(column, plurality);
    Side read = findSide(readSides, plurality);
    hasUnreadMajority =
        !group.getSummary().isMinority(column, plurality)
            && (read == null || read.support().rowCount() < counted.rowCount());
    for (int i = 0; i < readSides.size(); i++) {
      Side side = readSides.get(i);
      long rowCount = side.support().rowCount();
      if (rowCount > 0 && !(hasUnreadMajority && Objects.equals(side.value(), plurality))) {
        // In a large group, unrelated errors have the same value by coincidence.
        double coincidenceCount =
            parameters.get(Parameter.COINCIDENCE_SHARE) * (group.countCells(column) - 2 * rowCount);
        sides.add(new Side(side.value(), side.support().withoutRows((long) coincidenceCount)));
      }
    }
    if (hasUnreadMajority) {
      sides.add(
          !NullMarkers.isDominantMarker(
                      rules.getTable(),
                      column,
                      plurality,
                      counted.rowCount(),
                      group.countCells(column))
                  && isMarker(plurality)
              ? sides.size()
              : 0,
          new Side(plurality, counted));
    }
  }

  /** Lets the counted rows with {@code value} stand for a majority, although they only tie. */
  public void addUnreadMajority(Value value) {
    hasUnreadMajority = true;
    majorityValue = value;
    sides.addFirst(new Side(value, group.getCountedSupport(column, value)));
  }

  public List<Side> getSides() {
    return sides;
  }

  public void replaceSupport(Side side, Support support) {
    sides.set(sides.indexOf(side), new Side(side.value(), support));
  }

  /** Makes {@code side} an error, which no directive selects and which ranks last. */
  public void rejectSide(Side side) {
    hasRejectedSide = true;
    sides.remove(side);
    sides.add(new Side(side.value(), side.support().asRejected()));
  }

  /** Whether {@link #rejectSide} has rejected {@code side}. */
  public boolean isRejected(Side side) {
    return hasRejectedSide && side.support().isDegraded();
  }

  /**
   * Returns a key that resembles the one that it replaces, and whose write has changed another cell
   * that may or may not explain it.
   */
  public @Nullable Value getUnexplainedKey() {
    return unexplainedKey;
  }

  public void setUnexplainedKey(Value key) {
    unexplainedKey = key;
  }

  /** Rejects {@code copy}. It confirms {@code original}, which takes its time and its rank. */
  public void rejectCopy(Side copy, Side original) {
    Support support = original.support();
    long time = Math.max(support.time(), copy.support().time());
    int rank = Math.min(sides.indexOf(copy), sides.indexOf(original));
    sides.remove(original);
    sides.add(
        rank,
        new Side(
            original.value(),
            support.withEdits(new Support.Edits(support.editCount(), support.editMask(), time))));
    rejectSide(copy);
  }

  /**
   * Returns the violation whose column the write of {@code value} has replaced with an unrelated
   * value, if any.
   */
  public @Nullable Violation findLeadingChange(@Nullable Value value) {
    return value == null ? null : leadingChangesByValue.get(value);
  }

  public void setLeadingChange(Value value, Violation violation) {
    leadingChangesByValue = new HashMap<>(leadingChangesByValue);
    leadingChangesByValue.put(value, violation);
  }

  /** Whether the value that fills a gap here is right whichever record wins the other columns. */
  public boolean isIndependent() {
    return isIndependent;
  }

  public void markIndependent() {
    isIndependent = true;
  }

  public @Nullable Side findSide(@Nullable Value value) {
    return findSide(sides, value);
  }

  private static @Nullable Side findSide(List<Side> sides, @Nullable Value value) {
    for (int i = 0; i < sides.size(); i++) {
      Side side = sides.get(i);
      if (Objects.equals(side.value(), value)) {
        return side;
      }
    }
    return null;
  }

  /** Whether the rows of the plurality value were only counted, so that they cannot vote. */
  public boolean hasUnreadMajority() {
    return hasUnreadMajority;
  }

  public void setMajoritySample(@Nullable Support sample) {
    majoritySample = sample;
  }

  /**
   * Returns this violation with only the sampled rows of its unread majority and {@code other}, or
   * null if it has no sample.
   */
  public @Nullable Violation createSampledViolation(Side other) {
    if (majoritySample == null) {
      return null;
    }
    var sampled = new Violation(rules, group, column);
    sampled.sides =
        Lists.newArrayList(new Side(group.getPluralityValue(column), majoritySample), other);
    return sampled;
  }

  /** Returns the winner of the vote, or the value that the counts favor if it had no result. */
  public @Nullable Value getPrevailingValue() {
    return verdict != null ? verdict.value() : chooseValueByCounts();
  }

  /** Leaves the rows with NULL out of the vote, so that they neither win nor lose it. */
  public void excludeNull() {
    excludesNull = true;
    hasUnreadMajority &= majorityValue != null;
    sides.removeIf(side -> side.value() == null);
  }

  /**
   * Returns the winner if no row votes. That is the plurality value, unless it is ignored or a
   * marker that does not fill most of the group.
   */
  public @Nullable Value chooseValueByCounts() {
    Value plurality = group.getPluralityValue(column);
    if (plurality == null ? !excludesNull : !isLosingMarker(plurality)) {
      return plurality;
    }
    for (Side side : sides) {
      if (side.value() != null && !isLosingMarker(side.value())) {
        return side.value();
      }
    }
    for (Side side : sides) {
      if (!rules.getTable().isIgnored(column, side.value())) {
        return side.value();
      }
    }
    return plurality;
  }

  /** Whether {@code value} is ignored, or a marker that does not fill most of the group. */
  public boolean isLosingMarker(@Nullable Value value) {
    return value != null
        && (NullMarkers.isMissingValue(rules.getTable(), column, value)
            || rules.getTable().isIgnored(column, value))
        && !NullMarkers.isDominantMarker(
            rules.getTable(),
            column,
            value,
            group.countRows(column, value),
            group.countCells(column));
  }

  /**
   * Whether {@code value} must lose whatever the costs are. It is ignored, or a missing value that
   * no client has written and that does not outweigh a real one by more than {@link
   * #MAX_LOSING_MARKER_RATIO}.
   */
  public boolean isOutranked(@Nullable Value value) {
    if (rules.getTable().isIgnored(column, value)) {
      return true;
    }
    return value != null
        && hasRealConflictingValue(value, weight -> MAX_LOSING_MARKER_RATIO * weight)
        && NullMarkers.isMissingValue(rules.getTable(), column, value);
  }

  /**
   * Whether no client has written {@code value}, and it is an isolated key that at most ties with a
   * real value, or is absent and no clear majority against one.
   */
  public boolean isTiedDefault(@Nullable Value value) {
    return isTiedAbsentValue(value)
        || (value != null
            && rules.getTable().isIsolatedKey(column, value)
            && !NullMarkers.isAbsent(rules.getTable(), column, value)
            && hasRealConflictingValue(value, weight -> weight));
  }

  /** Tests the counts first, which rule out nearly every value at less cost than its form. */
  private boolean isTiedAbsentValue(@Nullable Value value) {
    Side side = findSide(value);
    if (side == null || side.support().isPinned() || side.support().editCount() != 0) {
      return false;
    }
    for (int i = 0; i < sides.size(); i++) {
      if (sides.get(i).support().weight() > side.support().weight()) {
        return false;
      }
    }
    return hasRealConflictingValue(value, weight -> Support.CLEAR_MAJORITY_RATIO * weight - 1)
        && NullMarkers.isAbsent(rules.getTable(), column, value);
  }

  /** Whether a side is absent and a {@linkplain #isTiedDefault tied default}. */
  public boolean hasTiedAbsentValue() {
    for (int i = 0; i < sides.size(); i++) {
      if (isTiedAbsentValue(sides.get(i).value())) {
        return true;
      }
    }
    return false;
  }

  /**
   * {@code maxWeight} maps the weight of a real value to the greatest weight of {@code value} that
   * it beats.
   */
  private boolean hasRealConflictingValue(@Nullable Value value, LongUnaryOperator maxWeight) {
    Side marker = findSide(value);
    if (marker == null || marker.support().time() != Recency.NONE) {
      return false;
    }
    List<ValueAggregate> topValues = group.getSummary().getColumn(column).topValues();
    for (int rank = 0; rank < topValues.size(); rank++) {
      Value other = topValues.get(rank).value();
      if (maxWeight.applyAsLong(topValues.get(rank).weight()) >= marker.support().weight()
          && !other.equals(value)
          && NullMarkers.isRealValue(rules.getTable(), column, other)
          && !hasOnlyMovedRows(other)
          && !NullMarkers.isMissingValue(rules.getTable(), column, other)
          && (value == null || !ValueSimilarity.mayBeTypo(other, value))) {
        return true;
      }
    }
    return false;
  }

  private boolean hasOnlyMovedRows(Value value) {
    Side side = findSide(value);
    return side != null && side.support().hasOnlyMovedRows();
  }

  /**
   * An ignored value never wins, so NULL replaces several of them if the group has nothing else.
   */
  public void clearIgnoredValues() {
    if (!isPrescribed
        && !sides.isEmpty()
        && Iterables.all(sides, side -> rules.getTable().isIgnored(column, side.value()))) {
      prescribeValue(null);
    }
  }

  /** Decides the violation without a vote. */
  public void prescribeValue(@Nullable Value value) {
    isPrescribed = true;
    verdict = new Verdict(value, Double.POSITIVE_INFINITY);
  }

  public boolean isPrescribed() {
    return isPrescribed;
  }

  /**
   * Returns null before the vote, and after a vote that left the violation to the next iteration.
   */
  public @Nullable Verdict getVerdict() {
    return verdict;
  }

  public void setVerdict(@Nullable Verdict verdict) {
    this.verdict = verdict;
  }

  /** Whether the violation is decided for another value than {@code value}. */
  public boolean isLostBy(@Nullable Value value) {
    return verdict != null && !Objects.equals(verdict.value(), value);
  }

  /** Returns the side that a row with {@code value} must answer, or null if there is none. */
  public @Nullable Side findConflictingSide(@Nullable Value value) {
    if (value == null && excludesNull) {
      return null;
    }
    if (verdict != null) {
      if (!isLostBy(value)) {
        return null;
      }
      Side winner = findSide(verdict.value());
      return winner != null
          ? winner
          : new Side(verdict.value(), Support.ofUnreadRows(1, 1, Recency.NONE));
    }
    if (hasUnreadMajority && Objects.equals(value, majorityValue)) {
      return null;
    }
    for (Side side : sides) {
      if (!Objects.equals(side.value(), value)) {
        return side;
      }
    }
    return null;
  }

  private boolean isMarker(@Nullable Value value) {
    return NullMarkers.isMarker(rules.getTable(), column, value);
  }
}
