package dev.fdrepair.repair.decision;

import com.google.common.collect.Iterables;
import dev.fdrepair.core.Value;
import dev.fdrepair.repair.collective.RecordCodec;
import dev.fdrepair.repair.collective.ReductionBatch;
import dev.fdrepair.repair.decision.cost.DirectiveTerm;
import dev.fdrepair.repair.decision.model.Conflict;
import dev.fdrepair.repair.decision.model.Parameter;
import dev.fdrepair.repair.decision.model.Violation;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Gives each violation to the value of the row that has the greatest lead. */
final class VoteAggregator implements AutoCloseable {
  /** Leads are rounded to this many parts of 1, so that equal evidence is a tie. */
  private static final double LEAD_SCALE = 1024;

  /** Exceeds all evidence, but no directive or exception. It adds nothing to the confidence. */
  private static final long TIED_DEFAULT_RANK =
      Math.round(LEAD_SCALE * DirectiveTerm.DIRECTIVE_COST / 4);

  /**
   * A tie goes to the row with the least primary key hash, which is the same row in every
   * violation.
   */
  private static final Comparator<Vote> ORDER =
      Comparator.<Vote>comparingLong(vote -> -vote.computeRank()).thenComparingLong(Vote::rowHash);

  private static final RecordCodec<Vote> CODEC =
      new RecordCodec<>(
          (vote, writer) -> {
            writer.writeValue(vote.value());
            writer.writeSignedVarint(vote.scaledLead());
            writer.writeFixedLong(vote.rowHash());
            writer.writeBoolean(vote.outranksDefault());
            writer.writeBoolean(vote.awaitsRelease());
          },
          reader ->
              new Vote(
                  reader.readValue(),
                  reader.readSignedVarint(),
                  reader.readFixedLong(),
                  reader.readBoolean(),
                  reader.readBoolean()));

  private record Vote(
      @Nullable Value value,
      long scaledLead,
      long rowHash,
      boolean outranksDefault,
      boolean awaitsRelease) {
    long computeRank() {
      return scaledLead + (outranksDefault ? TIED_DEFAULT_RANK : 0);
    }

    double getLead() {
      return scaledLead / LEAD_SCALE;
    }
  }

  /** A violation all of whose rows have voted. */
  private record Ballot(Violation violation, List<Vote> topVotes) {
    Vote winner() {
      return topVotes.getFirst();
    }

    double margin() {
      return computeTopMargin(topVotes);
    }
  }

  private final EngineContext context;
  private final KeyedAggregation<Vote> aggregation;
  private final boolean wereSidesGathered;
  private int remainingBatchCount;
  private boolean hasNonVoter;
  private Supplier<Boolean> anyNonVoter = () -> false;

  /** There are about as many votes as sides, which {@code wereSidesGathered}. */
  VoteAggregator(EngineContext context, int batchCount, boolean wereSidesGathered) {
    this.wereSidesGathered = wereSidesGathered;
    remainingBatchCount = batchCount;
    this.context = context;
    aggregation = new KeyedAggregation<>(context, CODEC, (_, votes) -> selectTopVotes(votes));
  }

  /**
   * Returns the log odds by which a row with {@code lead} has lost the decided {@code violation}.
   */
  static double computeMargin(Violation violation, double lead) {
    // Both sides estimate the same odds, each with the evidence of its own other cells.
    return violation.hasUnreadMajority() && !violation.isPrescribed()
        ? -lead
        : (Objects.requireNonNull(violation.getVerdict()).lead()
                - Math.round(lead * LEAD_SCALE) / LEAD_SCALE)
            / 2;
  }

  /** Adds the votes of the next batch, whose rows have {@code evaluations}. */
  void addBatch(ViolationSet violations, List<RowEvaluation> evaluations) {
    remainingBatchCount--;
    hasNonVoter |= !Iterables.all(evaluations, RowEvaluation::isComplete);
    aggregation.addBatch(
        violations,
        (index, collector) -> castVotes(evaluations.get(index), collector),
        VoteAggregator::selectTopVotes);
  }

  /**
   * Precedes each round of the last batch's lookups, so that the votes need no round of their own.
   */
  void attachVotes() {
    anyNonVoter = context.counter().getNextReductions().addDisjunction(hasNonVoter);
    aggregation.attachRequests(wereSidesGathered, remainingBatchCount == 0);
  }

  /** Whether any worker has a row that has not searched. Follows {@link #countVotes}. */
  boolean hasAnyNonVoter() {
    return anyNonVoter.get();
  }

  /** Follows the round that has carried the last votes. Collective. */
  void countVotes() {
    aggregation.receiveReplies(new ReductionBatch());
  }

  /**
   * Returns the verdict of each violation of {@code batch} by index, or null if it is not yet
   * clear.
   *
   * @param defersColumns whether a group's close columns wait for its clearest one, and the
   *     contested columns of an isolated key, and those with another entity's value, wait too
   */
  Violation.@Nullable Verdict[] listVerdicts(
      int batch, ViolationSet violations, boolean defersColumns) {
    var verdicts = new Violation.@Nullable Verdict[violations.getViolations().size()];
    context.runInParallel(
        violations.getViolationsByGroup().size(),
        group -> {
          List<Ballot> contested = new ArrayList<>();
          for (Violation violation : violations.getViolationsByGroup().get(group)) {

            List<Vote> votes = aggregation.getResult(batch, violation);
            if (violation.isPrescribed()) {
              verdicts[violation.getIndex()] = violation.getVerdict();
            } else if (votes.isEmpty()) {
              verdicts[violation.getIndex()] =
                  new Violation.Verdict(violation.chooseValueByCounts(), 0);
            } else if (!violation.hasUnreadMajority()) {
              // Any vote against an unread majority is close enough for the next iteration to read
              // it.
              contested.add(new Ballot(violation, votes));
            }
          }
          // The votes on an isolated key may move the rows out of its group.
          contested.removeIf(ballot -> defersColumns && hasIsolatedKey(ballot.violation()));
          contested.removeIf(
              ballot -> defersColumns && Iterables.any(ballot.topVotes(), Vote::awaitsRelease));
          decideColumns(contested, defersColumns, verdicts);
          alignRecordChanges(contested, verdicts);
        });
    return verdicts;
  }

  @Override
  public void close() {
    aggregation.close();
  }

  /**
   * A close column whose winner is another row than that of the clearest column waits. The rows
   * that lose the clearest column then no longer vote, so that the values come from one record.
   */
  private void decideColumns(
      List<Ballot> contested, boolean defersColumns, Violation.@Nullable Verdict[] verdicts) {
    contested.sort(Comparator.comparingDouble(ballot -> -ballot.margin()));
    for (Ballot ballot : contested) {
      Vote winner = ballot.winner();
      boolean mayMixRecords =
          defersColumns && winner.rowHash() != contested.getFirst().winner().rowHash();
      if (!mayMixRecords
          || (winner.outranksDefault() && ballot.violation().isIndependent())
          || ballot.margin() >= context.parameters().get(Parameter.MIXED_RECORD_MARGIN)) {
        verdicts[ballot.violation().getIndex()] =
            new Violation.Verdict(winner.value(), winner.getLead());
      }
    }
  }

  /** A value that one write has changed together with an unrelated one wins or loses with that. */
  private static void alignRecordChanges(
      List<Ballot> contested, Violation.@Nullable Verdict[] verdicts) {
    for (Ballot ballot : contested) {
      for (Vote vote : ballot.topVotes()) {
        Violation leading = ballot.violation().findLeadingChange(vote.value());
        Ballot leadingBallot =
            leading == null
                ? null
                : Iterables.find(contested, other -> other.violation() == leading, null);
        if (leadingBallot == null
            || ballot.topVotes().size() < 2
            || leadingBallot.topVotes().size() < 2) {
          continue;
        }
        Vote other = ballot.topVotes().get(vote.equals(ballot.winner()) ? 1 : 0);
        boolean isWon =
            RecordChanges.includesWrite(
                ballot.violation().findSide(vote.value()),
                leadingBallot.violation().findSide(leadingBallot.winner().value()));
        Vote winner = isWon ? vote : other;
        Vote loser = isWon ? other : vote;
        var verdict =
            new Violation.Verdict(
                winner.value(),
                Math.max(winner.getLead(), loser.getLead() + 2 * leadingBallot.margin()));
        verdicts[ballot.violation().getIndex()] = verdict;
        verdicts[leadingBallot.violation().getIndex()] =
            new Violation.Verdict(leadingBallot.winner().value(), leadingBallot.winner().getLead());
        break;
      }
    }
  }

  private static void castVotes(RowEvaluation evaluation, BiConsumer<Violation, Vote> collector) {
    for (int index = 0;
        evaluation.isComplete() && index < evaluation.getConflicts().size();
        index++) {
      Conflict conflict = evaluation.getConflicts().get(index);
      Violation violation = conflict.getViolation();
      if (!violation.hasUnreadMajority() || evaluation.requiresMajorityRows(index)) {
        // Such a value loses even to a row that could cheaply leave the group.
        double lead =
            violation.isOutranked(conflict.own().value())
                ? Math.min(evaluation.getLead(index), -DirectiveTerm.DIRECTIVE_COST)
                : evaluation.getLead(index);
        collector.accept(
            violation,
            new Vote(
                conflict.own().value(),
                Math.round(lead * LEAD_SCALE),
                evaluation.getRow().hashPrimaryKey(),
                evaluation.outranksDefault(index) || evaluation.keepsConfirmedEdit(index),
                evaluation.awaitsRelease(index)));
      }
    }
  }

  private boolean hasIsolatedKey(Violation violation) {
    List<Integer> columns = violation.getRule().determinant();
    return columns.size() == 1
        && context
            .getTable()
            .isIsolatedKey(columns.getFirst(), violation.getGroup().getKey().values().getFirst());
  }

  /** Returns the best vote, and the best one for another value. */
  private static List<Vote> selectTopVotes(List<Vote> votes) {
    votes.sort(ORDER);
    for (Vote vote : votes) {
      if (!Objects.equals(vote.value(), votes.getFirst().value())) {
        return List.of(votes.getFirst(), vote);
      }
    }
    return votes.isEmpty() ? votes : List.of(votes.getFirst());
  }

  private static double computeTopMargin(List<Vote> votes) {
    return votes.size() < 2
        ? Double.POSITIVE_INFINITY
        : (votes.getFirst().getLead() - votes.getLast().getLead()) / 2;
  }
}
