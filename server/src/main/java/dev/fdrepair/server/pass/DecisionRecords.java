package dev.fdrepair.server.pass;

import dev.fdrepair.client.table.wire.ReviewMessages;
import dev.fdrepair.repair.review.PassDecisions;
import dev.fdrepair.repair.spill.SlabPool;
import dev.fdrepair.repair.spill.SpillableLongList;
import dev.fdrepair.repair.spill.SpillableStringList;
import dev.fdrepair.repair.wire.MessageWriter;
import dev.fdrepair.server.shard.review.DecisionBlockFormat;
import dev.fdrepair.storage.patch.PatchWriter;
import it.unimi.dsi.fastutil.Arrays;

/**
 * The encoded decisions that one worker's patch stores. They can spill. One task adds and sorts
 * them, and then any thread may write them.
 */
public final class DecisionRecords {
  /** A reader holds up to two blocks of every shard. */
  private static final int DECISIONS_PER_BLOCK = 32;

  private final SpillableStringList records;

  /** For each record, its negated expected damage above its index. */
  private final SpillableLongList damagesAndIndexes;

  private final SpillableLongList ids;
  private final MessageWriter record = new MessageWriter();

  public DecisionRecords(SlabPool pool) {
    records = new SpillableStringList(pool);
    damagesAndIndexes = new SpillableLongList(pool);
    ids = new SpillableLongList(pool);
  }

  public void addDecision(PassDecisions.Summary decision) {
    int negatedDamageBits = -Float.floatToIntBits(decision.totals().getExpectedDamage());
    damagesAndIndexes.addInts(negatedDamageBits, records.getSize());
    ids.add(decision.id());
    record.clear();
    DecisionBlockFormat.writeRecord(decision, record);
    records.addString(record.asSlice());
  }

  /** Puts the decisions in {@link ReviewMessages#DECISION_ORDER}. */
  public void sortDecisions() {
    Arrays.quickSort(
        0,
        ids.getSize(),
        (left, right) -> {
          int order =
              Integer.compare(
                  damagesAndIndexes.getHighInt(left), damagesAndIndexes.getHighInt(right));
          return order != 0 ? order : Long.compare(ids.get(left), ids.get(right));
        },
        (left, right) -> {
          damagesAndIndexes.swap(left, right);
          ids.swap(left, right);
        });
  }

  void writeBlocks(PatchWriter writer) {
    var block = new MessageWriter();
    for (int start = 0; start < ids.getSize(); start += DECISIONS_PER_BLOCK) {
      DecisionBlockFormat.startBlock(block);
      for (int i = start; i < Math.min(ids.getSize(), start + DECISIONS_PER_BLOCK); i++) {
        block.writeRawBytes(records.getString(damagesAndIndexes.getLowInt(i)));
      }
      writer.addDecisionBlock(block.toByteArray());
    }
  }
}
