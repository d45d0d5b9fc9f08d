package dev.fdrepair.repair.decision;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.exchange.Exchange;
import dev.fdrepair.repair.collective.RecordCodec;
import dev.fdrepair.repair.decision.model.Conflict;
import dev.fdrepair.repair.decision.model.Dispute;
import dev.fdrepair.repair.decision.model.DisputedRow;
import dev.fdrepair.repair.decision.model.InferenceParameters;
import dev.fdrepair.repair.decision.model.Parameter;
import dev.fdrepair.repair.decision.model.RuleIndex;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Gives each dispute to the value of the row that has the greatest lead. */
record VoteAggregator(RuleIndex rules, InferenceParameters parameters, Exchange exchange) {
  /** Leads are rounded to this many parts of 1, so that equal evidence is a tie. */
  private static final double LEAD_SCALE = 1024;

  /**
   * A tie goes to the row with the least primary key hash, which is the same row in every dispute.
   */
  private static final Comparator<Vote> ORDER =
      Comparator.<Vote>comparingLong(vote -> -vote.scaledLead()).thenComparingLong(Vote::rowHash);

  private static final RecordCodec<List<Vote>> CODEC =
      new RecordCodec<Vote>(
              (vote, writer) -> {
                writer.writeValue(vote.value());
                writer.writeSignedVarint(vote.scaledLead());
                writer.writeFixedLong(vote.rowHash());
              },
              reader ->
                  new Vote(reader.readValue(), reader.readSignedVarint(), reader.readFixedLong()))
          .toListCodec();

  private record Vote(@Nullable Value value, long scaledLead, long rowHash) {
    double getLead() {
      return scaledLead / LEAD_SCALE;
    }
  }

  /** Returns the log odds by which a row with {@code lead} has lost the decided {@code dispute}. */
  static double computeMargin(Dispute dispute, double lead) {
    // Both sides estimate the same odds, each with the evidence of its own other cells.
    return dispute.hasUnreadMajority() && !dispute.isPrescribed()
        ? -lead
        : (Objects.requireNonNull(dispute.getVerdict()).lead()
                - Math.round(lead * LEAD_SCALE) / LEAD_SCALE)
            / 2;
  }

  /**
   * Sets the verdict of each dispute that is clear enough, in two rounds. Collective.
   *
   * @param defersColumns whether a group's close columns wait for its clearest one
   */
  void decideDisputes(DisputeSet disputes, List<RowAssessment> assessments, boolean defersColumns) {

    Map<Value, List<Vote>> votesByDispute = new LinkedHashMap<>();
    for (Dispute dispute : disputes.getDisputes()) {
      votesByDispute.put(dispute.getId(), List.of());
    }
    assessments.forEach(assessment -> castVotes(assessment, votesByDispute));
    KeyedAggregation.aggregateByKey(
        exchange, CODEC, votesByDispute, (_, votes) -> selectTopVotes(votes));
    Function<Dispute, List<Vote>> votes =
        dispute -> Objects.requireNonNull(votesByDispute.get(dispute.getId()));
    for (List<Dispute> group : disputes.getDisputesByGroup()) {
      List<Dispute> contested = new ArrayList<>();
      for (Dispute dispute : group) {
        if (dispute.isPrescribed()) {
          continue;
        }
        if (dispute.hasUnreadMajority() || votes.apply(dispute).isEmpty()) {
          // Any vote against an unread majority is close enough for the next iteration to read it.
          dispute.setVerdict(
              votes.apply(dispute).isEmpty()
                  ? new Dispute.Verdict(
                      dispute.getGroup().getPluralityValue(dispute.getColumn()), 0)
                  : null);
        } else {
          contested.add(dispute);
        }
      }
      decideColumns(contested, votes, defersColumns);
    }
  }

  /**
   * A close column whose winner is another row than that of the clearest column waits. The rows
   * that lose the clearest column then no longer vote, so that the values come from one record.
   */
  private void decideColumns(
      List<Dispute> contested, Function<Dispute, List<Vote>> votes, boolean defersColumns) {

    contested.sort(Comparator.comparingDouble(dispute -> -computeTopMargin(votes.apply(dispute))));
    for (Dispute dispute : contested) {
      Vote winner = votes.apply(dispute).getFirst();
      boolean mayMixRecords =
          defersColumns
              && winner.rowHash() != votes.apply(contested.getFirst()).getFirst().rowHash();
      if (!mayMixRecords
          || computeTopMargin(votes.apply(dispute))
              >= parameters.get(Parameter.MIXED_RECORD_MARGIN)) {
        dispute.setVerdict(new Dispute.Verdict(winner.value(), winner.getLead()));
      }
    }
  }

  private void castVotes(RowAssessment assessment, Map<Value, List<Vote>> votesByDispute) {
    DisputedRow row = assessment.getRow();
    for (int index = 0; index < assessment.getConflicts().size(); index++) {
      Conflict conflict = assessment.getConflicts().get(index);
      Dispute dispute = conflict.getDispute();
      double lead = assessment.getLead(index);
      if (!dispute.hasUnreadMajority() || assessment.challengesMajority(index)) {
        var vote =
            new Vote(
                conflict.own().value(),
                Math.round(lead * LEAD_SCALE),
                rules.getTable().hashPrimaryKey(row.getIndex()));
        votesByDispute.merge(
            dispute.getId(),
            List.of(vote),
            (left, right) -> selectTopVotes(Lists.newArrayList(Iterables.concat(left, right))));
      }
    }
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
