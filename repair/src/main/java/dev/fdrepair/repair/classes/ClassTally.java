package dev.fdrepair.repair.classes;

import com.google.common.collect.Comparators;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.rules.Rule;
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
    return GroupVote.isNullMajority(nullWeight, weight) ? null : candidates.getFirst().value();
  }

  /** Describes the rewrite to the winner in a class that {@code rules} formed. */
  RewriteCause createCause(List<Rule> rules) {
    Rule rule = rules.getFirst();
    Decision decision = getDecision();
    List<ValueCount> values =
        candidates.stream()
            .map(candidate -> new ValueCount(candidate.value(), candidate.weight()))
            .toList();
    return new RewriteCause(
        ClassIds.forRow(firstRowHash, rule.dependent(), getWinner()),
        rule.index(),
        decision == Decision.DETACHED_CLASS ? RewriteReason.DETACH : RewriteReason.VOTE,
        decision.createExplanation(rules, cellCount, values, nullWeight));
  }

  private Decision getDecision() {
    if (preferred.recency() != Recency.NONE) {
      return preferred.recency() == DETACHED_RECENCY ? Decision.DETACHED_CLASS : Decision.PREFERRED;
    }
    if (getWinner() == null) {
      return Decision.NULL_MAJORITY;
    }
    boolean tied =
        candidates.size() > 1 && candidates.get(0).weight() == candidates.get(1).weight();
    return tied ? Decision.TIE_BY_ROW_ORDER : Decision.MOST_VOTES;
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
