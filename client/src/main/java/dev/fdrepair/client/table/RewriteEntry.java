package dev.fdrepair.client.table;

import dev.fdrepair.client.table.proto.LoggedRewrite;
import dev.fdrepair.client.table.wire.CellReader;
import dev.fdrepair.core.Schema;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.table.Explanation;
import dev.fdrepair.core.table.RewriteReason;
import dev.fdrepair.core.table.ValueCount;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One line of a pass's rewrite log.
 *
 * @param pass the pass's number
 * @param column the rewritten column's index in the schema
 * @param ruleIndex an index into the rules that the pass used
 * @param superseded whether a write or a delete had replaced the cell by the time of the commit
 * @param confidence the probability that the decision is right; NaN in an undo and in a pass of
 *     version 0.2.0
 * @param spreadsEdit whether the new value comes from a client's edit of another row
 */
public record RewriteEntry(
    int pass,
    Key key,
    int column,
    @Nullable Value oldValue,
    @Nullable Value newValue,
    long classId,
    int ruleIndex,
    RewriteReason reason,
    boolean superseded,
    Explanation explanation,
    long decisionId,
    float confidence,
    boolean spreadsEdit) {
  private static final List<RewriteReason> REASONS = List.of(RewriteReason.values());

  static RewriteEntry fromMessage(int pass, LoggedRewrite message, Schema schema) {
    var reader = new CellReader(message.getCells());
    List<@Nullable Value> oldAndNewValue = reader.readCells(2);
    List<@Nullable Value> voteValues = reader.readCells(message.getVoteCountsCount());
    List<ValueCount> votes = new ArrayList<>(voteValues.size());
    for (int i = 0; i < voteValues.size(); i++) {
      votes.add(new ValueCount(voteValues.get(i), message.getVoteCounts(i)));
    }
    return new RewriteEntry(
        pass,
        new Key(CellReader.decodeKey(message.getKey(), schema.keyColumns().size())),
        message.getColumn(),
        oldAndNewValue.getFirst(),
        oldAndNewValue.getLast(),
        message.getClassId(),
        message.getRuleIndex(),
        REASONS.get(message.getReason()),
        message.getSuperseded(),
        new Explanation(
            message.getDecision(),
            message.getClassRuleIndexesList(),
            message.getClassCellCount(),
            votes),
        message.getDecisionId(),
        message.getConfidence(),
        message.getSpreadsEdit());
  }
}
