package dev.fdrepair.repair.table;

import dev.fdrepair.core.Hashes;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.rules.Rule;
import dev.fdrepair.core.table.Decision;
import dev.fdrepair.core.table.Decision.ColumnValue;
import dev.fdrepair.core.table.Rewrite;
import dev.fdrepair.core.table.RewriteReason;
import dev.fdrepair.core.table.ValueCount;
import java.util.List;
import java.util.Objects;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Derives a {@link Decision} from the vote counts of a class. */
final class VoteDecisions {
  /** The factor by which each vote of the winner's lead raises the odds that it is right. */
  private static final double ODDS_PER_VOTE = 9;

  private VoteDecisions() {}

  /** Returns {@code rewrite}, which changes {@code row} of {@code table}, with its decision. */
  static Rewrite addDecision(WorkingTable table, int row, Rewrite rewrite) {
    Rule rule = table.getRuleSet().rules().get(rewrite.ruleIndex());
    List<Value> key =
        rule.determinant().stream()
            .flatMap(column ->
                Stream.ofNullable(
                    rewrite.reason() == RewriteReason.VOTE
                        ? table.getValue(row, column)
                        : table.getSnapshot().getValue(row, column)))
            .toList();
    return new Rewrite(
        rewrite.row(),
        rewrite.column(),
        rewrite.newValue(),
        rewrite.classId(),
        rewrite.ruleIndex(),
        rewrite.reason(),
        rewrite.explanation(),
        0,
        createDecision(rewrite, rule, key),
        table.getSnapshot().getEditTimeMillis(row, rewrite.column()) != 0);
  }

  private static Decision createDecision(Rewrite rewrite, Rule rule, List<Value> key) {
    List<ValueCount> votes =
        rewrite.explanation().topValues().stream().filter(vote -> vote.value() != null).toList();
    long winnerCount = votes.isEmpty() ? 0 : votes.getFirst().count();
    long runnerUpCount = votes.size() < 2 ? 0 : votes.get(1).count();
    float doubt =
        (float) (1 / (1 + StrictMath.pow(ODDS_PER_VOTE, (double) (winnerCount - runnerUpCount))));
    List<ColumnValue> secondBest =
        votes.stream()
            .filter(vote ->
                rewrite.reason() == RewriteReason.VOTE
                    && !Objects.equals(vote.value(), rewrite.newValue()))
            .limit(1)
            .map(vote -> new ColumnValue(rewrite.column(), vote.value()))
            .toList();
    // One class can be voted on several times, with different counts.
    long groupHash =
        ClassIds.forGroup(rule, key, secondBest.isEmpty() ? null : secondBest.getFirst().value());
    long id =
        LongStream.of(groupHash, winnerCount, runnerUpCount)
            .reduce(rewrite.classId(), Hashes::combineHashes);
    return new Decision(
        id,
        rule.index(),
        key,
        List.of(new ColumnValue(rewrite.column(), rewrite.newValue())),
        secondBest,
        1 - doubt,
        doubt,
        doubt,
        runnerUpCount > 0 && winnerCount == runnerUpCount,
        winnerCount > 1);
  }
}
