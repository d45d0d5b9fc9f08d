package dev.fdrepair.repair.classes;

import com.google.common.collect.Comparators;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.rules.Rule;
import dev.fdrepair.core.table.Decision;
import dev.fdrepair.core.table.Explanation;
import dev.fdrepair.core.table.RewriteReason;
import dev.fdrepair.core.table.ValueCount;
import dev.fdrepair.repair.collective.RecordCodec;
import dev.fdrepair.repair.collective.SortedLists;
import dev.fdrepair.repair.count.ColumnSummary;
import dev.fdrepair.repair.count.PreferredValue;
import dev.fdrepair.repair.table.ClassIds;
import dev.fdrepair.repair.table.Recency;
import dev.fdrepair.repair.table.RewriteCause;
import dev.fdrepair.repair.wire.MessageReader;
import dev.fdrepair.repair.wire.MessageWriter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The votes of some cells of one class.
 *
 * @param firstRowHash the least primary key hash among the cells
 * @param candidates the best non-NULL values, in rank order
 * @param preferred the most recent value, whose recency is {@link Recency#NONE} if there is none
 */
record ClassTally(
    long cellCount,
    long weight,
    long nullWeight,
    long firstRowHash,
    List<Candidate> candidates,
    PreferredValue preferred) {
  /** Makes the NULL of a detached cell win over every other value. */
  static final long DETACHED_RECENCY = Long.MAX_VALUE;

  /**
   * The odds of the winner are the ratio of the weights, each with a prior weight, to this power.
   */
  private static final double ODDS_EXPONENT = 3.5;

  private static final double PRIOR_WEIGHT = 0.25;

  private static final PreferredValue NO_PREFERENCE = new PreferredValue(null, Recency.NONE);

  static final ClassTally EMPTY = new ClassTally(0, 0, 0, Long.MAX_VALUE, List.of(), NO_PREFERENCE);
  static final RecordCodec<ClassTally> CODEC =
      new RecordCodec<>(ClassTally::writeTo, ClassTally::readFrom);

  /** A non-NULL value with the weight and the least primary key hash of its cells. */
  record Candidate(Value value, long weight, long firstRowHash) {
    static final Comparator<Candidate> RANK_ORDER =
        Comparator.comparingLong(Candidate::weight)
            .reversed()
            .thenComparingLong(Candidate::firstRowHash)
            .thenComparing(Candidate::value);
  }

  static ClassTally ofCell(@Nullable Value value, int weight, long rowHash, long recency) {
    PreferredValue preferred =
        recency == Recency.NONE ? NO_PREFERENCE : new PreferredValue(value, recency);
    return value == null
        ? new ClassTally(1, weight, weight, rowHash, List.of(), preferred)
        : new ClassTally(
            1, weight, 0, rowHash, List.of(new Candidate(value, weight, rowHash)), preferred);
  }

  /** Combines two tallies whose cells all hold the same value. */
  ClassTally addSameValue(ClassTally other) {
    if (candidates.isEmpty()) {
      return addTotals(other, candidates);
    }
    return addTotals(
        other,
        List.of(
            new Candidate(
                candidates.getFirst().value(),
                weight + other.weight,
                Math.min(firstRowHash, other.firstRowHash))));
  }

  /** Combines two tallies that have no value in common. */
  ClassTally addOtherValues(ClassTally other) {
    return addTotals(
        other,
        SortedLists.mergeFirst(
            candidates, other.candidates, Candidate.RANK_ORDER, ColumnSummary.TOP_VALUE_COUNT));
  }

  @Nullable Value getWinner() {
    if (preferred.recency() != Recency.NONE) {
      return preferred.value();
    }
    return nullWeight >= ColumnSummary.NULL_MAJORITY_FACTOR * (weight - nullWeight)
        ? null
        : candidates.getFirst().value();
  }

  /**
   * Describes the rewrite to the winner, in a class that {@code rules} formed, of a row in the
   * group {@code key} of {@code rule}.
   */
  RewriteCause createCause(List<Rule> rules, Rule rule, List<Value> key) {
    List<ValueCount> values = new ArrayList<>();
    candidates.forEach(
        candidate -> values.add(new ValueCount(candidate.value(), candidate.weight())));
    if (nullWeight > 0) {
      values.add(new ValueCount(null, nullWeight));
    }
    values.sort(Comparator.comparingLong(ValueCount::count).reversed());
    long classId = ClassIds.forRow(firstRowHash, rule.dependent(), getWinner());
    return new RewriteCause(
        classId,
        rule.index(),
        preferred.recency() == DETACHED_RECENCY ? RewriteReason.DETACH : RewriteReason.VOTE,
        new Explanation(
            choosePhrase(),
            rules.stream().map(Rule::index).toList(),
            cellCount,
            List.copyOf(values)),
        createDecision(classId, rule, key),
        preferred.recency() == DETACHED_RECENCY ? 0 : Recency.toEditTime(preferred.recency()));
  }

  /**
   * The confidence depends on the ratio of the votes, because a giant class has a large lead even
   * if it is wrong.
   */
  private Decision createDecision(long classId, Rule rule, List<Value> key) {
    Value winner = getWinner();
    long winnerWeight =
        winner == null
            ? nullWeight
            : candidates.stream()
                .filter(candidate -> candidate.value().equals(winner))
                .mapToLong(Candidate::weight)
                .findFirst()
                .orElse(1);
    long rivalWeight = weight - winnerWeight - (winner == null ? 0 : nullWeight);
    boolean isDirected =
        preferred.recency() != Recency.NONE && preferred.recency() != DETACHED_RECENCY;
    float doubt =
        isDirected
            ? 0
            : (float)
                (1
                    / (1
                        + StrictMath.pow(
                            (winnerWeight + PRIOR_WEIGHT) / (rivalWeight + PRIOR_WEIGHT),
                            ODDS_EXPONENT)));
    List<Decision.ColumnValue> secondBest =
        candidates.stream()
            .filter(candidate -> !candidate.value().equals(winner))
            .limit(1)
            .map(candidate -> new Decision.ColumnValue(rule.dependent(), candidate.value()))
            .toList();
    return new Decision(
        classId,
        rule.index(),
        key,
        List.of(new Decision.ColumnValue(rule.dependent(), winner)),
        secondBest,
        1 - doubt,
        doubt,
        isTie(),
        winnerWeight > 1);
  }

  private boolean isTie() {
    return preferred.recency() == Recency.NONE
        && getWinner() != null
        && candidates.size() > 1
        && candidates.get(0).weight() == candidates.get(1).weight();
  }

  private String choosePhrase() {
    if (preferred.recency() != Recency.NONE) {
      return preferred.recency() == DETACHED_RECENCY
          ? "a protected determinant ties the cell to a detached cell"
          : "newest value under a prefer directive";
    }
    if (getWinner() == null) {
      return "NULL outnumbers all values " + ColumnSummary.NULL_MAJORITY_FACTOR + " to 1";
    }
    return isTie() ? "tie, broken by row order" : "most votes";
  }

  private ClassTally addTotals(ClassTally other, List<Candidate> combinedCandidates) {
    return new ClassTally(
        cellCount + other.cellCount,
        weight + other.weight,
        nullWeight + other.nullWeight,
        Math.min(firstRowHash, other.firstRowHash),
        combinedCandidates,
        Comparators.min(preferred, other.preferred, PreferredValue.RANK_ORDER));
  }

  private static ClassTally readFrom(MessageReader reader) {
    long cellCount = reader.readVarint();
    if (cellCount == 0) {
      return EMPTY;
    }
    return new ClassTally(
        cellCount,
        reader.readVarint(),
        reader.readVarint(),
        reader.readFixedLong(),
        reader.readList(() ->
            new Candidate(reader.readNonNullValue(), reader.readVarint(), reader.readFixedLong())),
        reader.readBoolean()
            ? new PreferredValue(reader.readValue(), reader.readFixedLong())
            : NO_PREFERENCE);
  }

  private void writeTo(MessageWriter writer) {
    writer.writeVarint(cellCount);
    if (cellCount == 0) {
      return;
    }
    writer.writeVarint(weight);
    writer.writeVarint(nullWeight);
    writer.writeFixedLong(firstRowHash);
    writer.writeList(
        candidates,
        candidate -> {
          writer.writeValue(candidate.value());
          writer.writeVarint(candidate.weight());
          writer.writeFixedLong(candidate.firstRowHash());
        });
    boolean hasPreferred = preferred.recency() != Recency.NONE;
    writer.writeBoolean(hasPreferred);
    if (hasPreferred) {
      writer.writeValue(preferred.value());
      writer.writeFixedLong(preferred.recency());
    }
  }
}
