package dev.fdrepair.server.pass;

import com.google.common.collect.Lists;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import dev.fdrepair.client.table.proto.DecisionPage;
import dev.fdrepair.client.table.proto.DecisionRecord;
import dev.fdrepair.client.table.wire.ReviewMessages;
import dev.fdrepair.core.table.Decision;
import dev.fdrepair.repair.review.DecisionTotals;
import dev.fdrepair.repair.review.PassDecisions;
import dev.fdrepair.storage.PatchWriter;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The serialized decisions that one worker's patch stores. One task adds them all, and then any
 * thread may write them.
 */
final class DecisionRecords {
  /** A reader holds up to two blocks of every shard. */
  private static final int DECISIONS_PER_BLOCK = 32;

  /** Pages of one decision each. The concatenation of serialized pages is their merged page. */
  private final List<byte[]> pages = new ArrayList<>();

  /** The two sort keys of {@link ReviewMessages#DECISION_ORDER}. */
  private final LongArrayList negatedDamageBits = new LongArrayList();

  private final LongArrayList ids = new LongArrayList();

  void addDecision(DecisionRecord decision) {
    pages.add(DecisionPage.newBuilder().addDecisions(decision).build().toByteArray());
    negatedDamageBits.add(-Float.floatToIntBits(decision.getExpectedDamage()));
    ids.add(decision.getId());
  }

  void writeBlocks(PatchWriter writer) {
    int[] order = IntStream.range(0, pages.size()).toArray();
    LongArrays.radixSortIndirect(order, negatedDamageBits.toLongArray(), ids.toLongArray(), false);
    for (List<Integer> block : Lists.partition(Ints.asList(order), DECISIONS_PER_BLOCK)) {
      writer.addDecisionBlock(
          Bytes.concat(Lists.transform(block, pages::get).toArray(byte[][]::new)));
    }
  }

  static DecisionRecord encodeDecision(PassDecisions.Summary summary) {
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
