package dev.fdrepair.repair.classes;

import dev.fdrepair.core.Value;
import dev.fdrepair.core.rules.Rule;
import dev.fdrepair.core.table.Explanation;
import dev.fdrepair.core.table.RewriteReason;
import dev.fdrepair.core.table.ValueCount;
import dev.fdrepair.repair.collective.GroupIds;
import dev.fdrepair.repair.count.ColumnSummary;
import dev.fdrepair.repair.count.GroupSummary;
import dev.fdrepair.repair.count.PreferredValue;
import dev.fdrepair.repair.table.ClassIds;
import dev.fdrepair.repair.table.Recency;
import dev.fdrepair.repair.table.RewriteCause;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The vote of one group, of at least two rows, under one rule in one iteration. The <em>leader</em>
 * follows from the value counts alone. The <em>winner</em> also needs the group's {@link Ballot},
 * and differs from the leader only in a tie.
 */
final class GroupVote {
  /** The strongest group first. */
  static final Comparator<GroupVote> STRENGTH_ORDER =
      Comparator.comparingLong(GroupVote::getRecency)
          .thenComparingLong(GroupVote::getSupport)
          .thenComparingLong(GroupVote::getRowCount)
          .reversed()
          .thenComparingInt(vote -> vote.getRule().index());

  private final Rule rule;
  private final List<Value> key;
  private final long rowCount;
  private final ColumnSummary counts;
  private final @Nullable Value leader;
  private Ballot ballot = Ballot.EMPTY;
  private @Nullable RewriteCause voteCause;

  GroupVote(Rule rule, List<Value> key, GroupSummary summary) {
    this.rule = rule;
    this.key = key;
    rowCount = summary.rowCount();
    counts = summary.getColumn(rule.dependent());
    PreferredValue preferred = counts.preferred();
    if (preferred != null) {
      leader = preferred.value();
    } else if (isNullMajority(counts.nullWeight(), summary.weight())) {
      leader = null;
    } else {
      leader = counts.topValues().getFirst().value();
    }
  }

  /** Whether NULL wins a vote in which all cells together have {@code totalWeight}. */
  static boolean isNullMajority(long nullWeight, long totalWeight) {
    return nullWeight >= ColumnSummary.NULL_MAJORITY_FACTOR * (totalWeight - nullWeight);
  }

  Rule getRule() {
    return rule;
  }

  Value getGroupId() {
    return GroupIds.encodeGroup(rule.index(), key);
  }

  long getRowCount() {
    return rowCount;
  }

  boolean isViolated() {
    return counts.isViolated();
  }

  @Nullable Value getLeader() {
    return leader;
  }

  /** Returns the weight of NULL if it leads, and otherwise that of the heaviest value. */
  long getSupport() {
    return leader == null ? counts.nullWeight() : getWeightAtRank(0);
  }

  boolean isTied() {
    return counts.preferred() == null && getSupport() == getRunnerUpWeight();
  }

  /** Whether the value counts alone make {@code value} the winner. */
  boolean confirmsValue(@Nullable Value value) {
    return !isTied() && Objects.equals(leader, value);
  }

  /** Whether {@code value} is among the group's top values and is as heavy as the leader. */
  boolean isListedAsTied(Value value) {
    return counts.topValues().stream()
        .anyMatch(tally -> tally.weight() == getSupport() && tally.value().equals(value));
  }

  /** Whether the top values are all the values of the group. */
  boolean listsAllValues() {
    return counts.distinctCount() == counts.topValues().size();
  }

  void setBallot(Ballot combinedBallot) {
    ballot = combinedBallot;
  }

  @Nullable Value getWinner() {
    return isTied() ? ballot.nominees().getFirst().value() : leader;
  }

  boolean hasWinner(@Nullable Value value) {
    return Objects.equals(getWinner(), value);
  }

  /** Whether the leader owes its lead to rows that may leave the group. */
  boolean isProvisional() {
    return counts.preferred() == null
        && ballot.withdrawnWeight() > 0
        && getSupport() - ballot.withdrawnWeight() <= getRunnerUpWeight();
  }

  /** Whether rewriting the winner's cells costs no more than detaching the bridge rows. */
  boolean isCheapToMerge() {
    return getSupport() <= ballot.bridgeWeight();
  }

  /** Describes the rewrite of a dependent cell to the winner. */
  RewriteCause getVoteCause() {
    if (voteCause == null) {
      voteCause =
          new RewriteCause(
              ClassIds.forGroup(rule, key, getWinner()),
              rule.index(),
              RewriteReason.VOTE,
              createExplanation(getDecision()));
    }
    return voteCause;
  }

  Explanation createExplanation(Decision decision) {
    List<ValueCount> values =
        counts.topValues().stream()
            .map(tally -> new ValueCount(tally.value(), tally.weight()))
            .toList();
    return decision.createExplanation(List.of(rule), rowCount, values, counts.nullWeight());
  }

  private Decision getDecision() {
    if (counts.preferred() != null) {
      return Decision.PREFERRED;
    }
    if (leader == null) {
      return Decision.NULL_MAJORITY;
    }
    return isTied() ? Decision.TIE_BY_EVIDENCE : Decision.MOST_VOTES;
  }

  private long getRecency() {
    PreferredValue preferred = counts.preferred();
    return preferred == null ? Recency.NONE : preferred.recency();
  }

  private long getRunnerUpWeight() {
    return getWeightAtRank(leader == null ? 0 : 1);
  }

  private long getWeightAtRank(int rank) {
    return rank < counts.topValues().size() ? counts.topValues().get(rank).weight() : 0;
  }
}
