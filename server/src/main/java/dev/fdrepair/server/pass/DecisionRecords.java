package dev.fdrepair.server.pass;

import com.google.common.collect.Lists;
import dev.fdrepair.client.table.proto.DecisionPage;
import dev.fdrepair.client.table.proto.DecisionRecord;
import dev.fdrepair.client.table.wire.ReviewMessages;
import dev.fdrepair.core.table.Decision;
import dev.fdrepair.repair.review.DecisionTotals;
import dev.fdrepair.repair.review.PassDecisions;
import dev.fdrepair.storage.PatchWriter;
import java.util.List;

/** Converts a worker's decisions to the messages that its patch stores. */
final class DecisionRecords {
  /** A reader holds up to two blocks of every shard. */
  private static final int DECISIONS_PER_BLOCK = 32;

  private DecisionRecords() {}

  /** Returns the decisions that this worker stores, in the order in which readers merge them. */
  static List<DecisionRecord> encodeDecisions(PassDecisions decisions) {
    return decisions
        .streamOwnDecisions()
        .map(DecisionRecords::encodeDecision)
        .sorted(ReviewMessages.DECISION_ORDER)
        .toList();
  }

  static void writeBlocks(List<DecisionRecord> decisions, PatchWriter writer) {
    for (List<DecisionRecord> block : Lists.partition(decisions, DECISIONS_PER_BLOCK)) {
      writer.addDecisionBlock(
          DecisionPage.newBuilder().addAllDecisions(block).build().toByteArray());
    }
  }

  private static DecisionRecord encodeDecision(PassDecisions.Summary summary) {
    Decision decision = summary.representative();
    DecisionTotals totals = summary.totals();
    DecisionRecord.Builder message =
        DecisionRecord.newBuilder()
            .setId(summary.id())
            .setRuleIndex(decision.ruleIndex())
            .addAllKey(ReviewMessages.encodeKey(decision.key()))
            .setConfidence(totals.getConfidence())
            .setExpectedDamage(totals.getExpectedDamage())
            .setRewrites(totals.rewriteCount())
            .setCellsNulled(totals.nulledCount())
            .setEditsOverruled(totals.overruledCount())
            .setEditsSpread(totals.spreadCount())
            .setTie(totals.isTie());
    decision
        .chosen()
        .forEach(cell -> message.addChosen(ReviewMessages.encodeCell(cell.column(), cell.value())));
    decision
        .secondBest()
        .forEach(
            cell -> message.addSecondBest(ReviewMessages.encodeCell(cell.column(), cell.value())));
    return message.build();
  }
}
