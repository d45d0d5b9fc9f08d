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
import dev.fdrepair.repair.similarity.Corruptions;
import dev.fdrepair.repair.table.ClassIds;
import dev.fdrepair.repair.table.NullMarkers;
import dev.fdrepair.repair.table.Recency;
import dev.fdrepair.repair.table.RewriteCause;
import dev.fdrepair.repair.table.ValueDomain;
import dev.fdrepair.repair.wire.MessageReader;
import dev.fdrepair.repair.wire.MessageWriter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The votes of some cells of one class.
 *
 * @param firstRowHash the least primary key hash among the cells
 * @param candidates the heaviest non-NULL values and the first in {@link Candidate#KIND_ORDER}, in
 *     rank order
 * @param preferred the most recent value, whose recency is {@link Recency#NONE} if there is none
 */
record ClassAggregate(
    long cellCount,
    long weight,
    long nullCount,
    long nullWeight,
    long firstRowHash,
    List<Candidate> candidates,
    PreferredValue preferred) {
  /** Makes a value that a reference table forces win over every other. */
  static final long FORCED_RECENCY = Long.MAX_VALUE;

  /** Makes the NULL of a detached cell win over every value that is not forced. */
  static final long DETACHED_RECENCY = FORCED_RECENCY - 1;

  /**
   * The odds of the winner are the ratio of the weights, each with a prior weight, to this power.
   */
  private static final double ODDS_EXPONENT = 3.5;

  private static final double PRIOR_WEIGHT = 0.25;

  private static final PreferredValue NO_PREFERENCE = new PreferredValue(null, Recency.NONE);

  static final ClassAggregate EMPTY =
      new ClassAggregate(0, 0, 0, 0, Long.MAX_VALUE, List.of(), NO_PREFERENCE);
  static final RecordCodec<ClassAggregate> CODEC =
      new RecordCodec<>(ClassAggregate::writeTo, ClassAggregate::readFrom);

  /** The kinds of values, in descending order of their claim to win. */
  enum ValueKind {
    REAL,
    MISSING,
    IGNORED
  }

  /** A non-NULL value with the number, the weight and the least primary key hash of its cells. */
  record Candidate(Value value, ValueKind kind, long cellCount, long weight, long firstRowHash) {
    static final Comparator<Candidate> RANK_ORDER =
        Comparator.comparingLong(Candidate::weight)
            .reversed()
            .thenComparingLong(Candidate::firstRowHash)
            .thenComparing(Candidate::value);
    static final Comparator<Candidate> KIND_ORDER =
        Comparator.comparing(Candidate::kind).thenComparing(RANK_ORDER);
  }

  static ClassAggregate ofCell(
      @Nullable Value value, boolean isIgnored, int weight, long rowHash, long recency) {
    PreferredValue preferred =
        recency == Recency.NONE ? NO_PREFERENCE : new PreferredValue(value, recency);
    if (value == null) {
      return new ClassAggregate(1, weight, 1, weight, rowHash, List.of(), preferred);
    }
    var candidate = new Candidate(value, classifyValue(value, isIgnored), 1, weight, rowHash);
    return new ClassAggregate(1, weight, 0, 0, rowHash, List.of(candidate), preferred);
  }

  private static ValueKind classifyValue(Value value, boolean isIgnored) {
    if (isIgnored) {
      return ValueKind.IGNORED;
    }
    return NullMarkers.isMissingValue(value) ? ValueKind.MISSING : ValueKind.REAL;
  }

  /** Combines two aggregates whose cells all hold the same value. */
  ClassAggregate addSameValue(ClassAggregate other) {
    if (candidates.isEmpty()) {
      return addTotals(other, candidates);
    }
    return addTotals(
        other,
        List.of(
            new Candidate(
                candidates.getFirst().value(),
                candidates.getFirst().kind(),
                cellCount + other.cellCount,
                weight + other.weight,
                Math.min(firstRowHash, other.firstRowHash))));
  }

  /** Combines two aggregates that have no value in common. */
  ClassAggregate addOtherValues(ClassAggregate other) {
    List<Candidate> all =
        SortedLists.mergeFirst(
            candidates, other.candidates, Candidate.RANK_ORDER, Integer.MAX_VALUE);
    return addTotals(
        other,
        Stream.concat(
                all.stream().limit(ColumnSummary.TOP_VALUE_COUNT),
                all.stream().min(Candidate.KIND_ORDER).stream())
            .distinct()
            .toList());
  }

  /**
   * Returns this complete aggregate after a winner that is a corrupted copy has added its weight
   * and its time to its original. A client's edit and a forced value are no copies.
   */
  ClassAggregate mergeCopies(ValueDomain domain) {
    Value winner = getWinner();
    if (winner == null || Recency.toEditTime(preferred.recency()) != 0) {
      return this;
    }
    long copyWeight =
        candidates.stream()
            .filter(candidate -> candidate.value().equals(winner))
            .mapToLong(Candidate::weight)
            .sum();
    for (Candidate original : candidates) {
      if (original.kind() == ValueKind.REAL
          && (Corruptions.isCorrupted(winner, original.value(), domain::isFixedWidthCode)
              || (preferred.recency() != Recency.NONE
                  && original.weight() >= copyWeight
                  && Corruptions.areTranscodings(winner, original.value())
                  && !Corruptions.isMisdecoded(original.value(), winner)))) {
        var confirmed =
            new Candidate(
                original.value(),
                original.kind(),
                original.cellCount(),
                original.weight() + copyWeight,
                original.firstRowHash());
        return new ClassAggregate(
            cellCount,
            weight,
            nullCount,
            nullWeight,
            firstRowHash,
            candidates.stream()
                .map(candidate -> candidate.equals(original) ? confirmed : candidate)
                .sorted(Candidate.RANK_ORDER)
                .toList(),
            preferred.recency() == Recency.NONE
                ? preferred
                : new PreferredValue(original.value(), preferred.recency()));
      }
    }
    return this;
  }

  long countValueBytes() {
    return candidates.stream().mapToLong(candidate -> candidate.value().getLength()).sum();
  }

  @Nullable Value getWinner() {
    if (preferred.recency() != Recency.NONE) {
      return preferred.value();
    }
    if (isOverwhelming(nullWeight)) {
      return null;
    }
    Candidate heaviest = candidates.getFirst();
    if (heaviest.kind() == ValueKind.MISSING && isOverwhelming(heaviest.weight())) {
      return heaviest.value();
    }
    Candidate best = Collections.min(candidates, Candidate.KIND_ORDER);
    boolean losesToNull =
        switch (best.kind()) {
          case REAL -> false;
          case MISSING -> nullWeight >= best.weight();
          case IGNORED -> best.cellCount() < cellCount;
        };
    return losesToNull ? null : best.value();
  }

  private boolean isOverwhelming(long valueWeight) {
    return valueWeight >= ColumnSummary.NULL_MAJORITY_FACTOR * (weight - valueWeight);
  }

  /**
   * Describes the rewrite to the winner, in a class that {@code rules} formed, of a row in the
   * group {@code key} of {@code rule}.
   */
  RewriteCause createCause(List<Rule> rules, Rule rule, List<Value> key) {
    List<ValueCount> values = new ArrayList<>();
    candidates.forEach(
        candidate -> values.add(new ValueCount(candidate.value(), candidate.cellCount())));
    if (nullWeight > 0) {
      values.add(new ValueCount(null, nullCount));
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
        preferred.recency() >= DETACHED_RECENCY ? 0 : Recency.toEditTime(preferred.recency()));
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
    long conflictingWeight = weight - winnerWeight - (winner == null ? 0 : nullWeight);
    boolean isDirected =
        preferred.recency() != Recency.NONE && preferred.recency() != DETACHED_RECENCY;
    float doubt =
        isDirected
            ? 0
            : (float)
                (1
                    / (1
                        + StrictMath.pow(
                            (winnerWeight + PRIOR_WEIGHT) / (conflictingWeight + PRIOR_WEIGHT),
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
        && candidates.get(0).kind() == candidates.get(1).kind()
        && candidates.get(0).weight() == candidates.get(1).weight();
  }

  private String choosePhrase() {
    if (preferred.recency() == FORCED_RECENCY) {
      return "a protected determinant ties the cell to a reference value";
    }
    if (preferred.recency() != Recency.NONE) {
      return preferred.recency() == DETACHED_RECENCY
          ? "a protected determinant ties the cell to a detached cell"
          : "newest value under a prefer directive";
    }
    if (!isOverwhelming(nullWeight) && !candidates.getFirst().value().equals(getWinner())) {
      return "the most frequent value is a marker or ignored";
    }
    if (getWinner() == null) {
      return "NULL outnumbers all values " + ColumnSummary.NULL_MAJORITY_FACTOR + " to 1";
    }
    return isTie() ? "tie, broken by row order" : "most votes";
  }

  private ClassAggregate addTotals(ClassAggregate other, List<Candidate> combinedCandidates) {
    return new ClassAggregate(
        cellCount + other.cellCount,
        weight + other.weight,
        nullCount + other.nullCount,
        nullWeight + other.nullWeight,
        Math.min(firstRowHash, other.firstRowHash),
        combinedCandidates,
        Comparators.min(preferred, other.preferred, PreferredValue.RANK_ORDER));
  }

  private static ClassAggregate readFrom(MessageReader reader) {
    long cellCount = reader.readVarint();
    if (cellCount == 0) {
      return EMPTY;
    }
    return new ClassAggregate(
        cellCount,
        reader.readVarint(),
        reader.readVarint(),
        reader.readVarint(),
        reader.readFixedLong(),
        reader.readList(() -> readCandidate(reader)),
        reader.readBoolean()
            ? new PreferredValue(reader.readValue(), reader.readFixedLong())
            : NO_PREFERENCE);
  }

  private static Candidate readCandidate(MessageReader reader) {
    Value value = reader.readNonNullValue();
    return new Candidate(
        value,
        classifyValue(value, reader.readBoolean()),
        reader.readVarint(),
        reader.readVarint(),
        reader.readFixedLong());
  }

  private void writeTo(MessageWriter writer) {
    writer.writeVarint(cellCount);
    if (cellCount == 0) {
      return;
    }
    writer.writeVarint(weight);
    writer.writeVarint(nullCount);
    writer.writeVarint(nullWeight);
    writer.writeFixedLong(firstRowHash);
    writer.writeList(
        candidates,
        candidate -> {
          writer.writeValue(candidate.value());
          writer.writeBoolean(candidate.kind() == ValueKind.IGNORED);
          writer.writeVarint(candidate.cellCount());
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
