package dev.fdrepair.repair.review;

import dev.fdrepair.core.Hashes;
import dev.fdrepair.core.exchange.Exchange;
import dev.fdrepair.core.memory.MemoryAccount;
import dev.fdrepair.core.table.Decision;
import dev.fdrepair.core.table.Rewrite;
import dev.fdrepair.repair.collective.ReductionBatch;
import dev.fdrepair.repair.spill.SpillableLongList;
import dev.fdrepair.repair.table.EncodedDecision;
import dev.fdrepair.repair.table.PatchRewrites;
import dev.fdrepair.repair.wire.MessageReader;
import dev.fdrepair.repair.wire.MessageWriter;
import dev.fdrepair.repair.wire.Outbox;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The totals over all workers of the decisions in which one worker has a part. Each decision is
 * stored by the worker that has its representative. Only the decisions of several rows are
 * exchanged, and the heap holds one range of their ids at a time. Immutable once {@link
 * #combineDecisions} has returned it.
 */
public final class PassDecisions {
  /** The heap for one decision of a range, at its worker and at its owner. */
  private static final long BYTES_PER_DECISION = 400;

  private static final int MIN_DECISIONS_PER_RANGE = 1 << 8;
  private static final int MAX_DECISIONS_PER_RANGE = 1 << 18;

  private final PatchRewrites rewrites;
  private final List<Decision> withheldDecisions;
  private final Exchange exchange;
  private final int workerIndex;
  private final Consumer<Summary> ownDecisionReceiver;

  /** By the index of a rewrite, the bits of its whole decision's confidence. */
  private final SpillableLongList confidences;

  /**
   * The id and the <em>cell</em> of each part of a decision that other rows may share. A cell is
   * the index of a rewrite, or the complement of the index of a withheld decision.
   */
  private final SpillableLongList sharedIds;

  private final SpillableLongList sharedCells;

  /** The changes of id in {@link #sharedIds}, which bound the number of distinct ones. */
  private int sharedRunCount;

  private boolean isPassEmpty;

  /** A whole decision. */
  public record Summary(long id, EncodedDecision representative, DecisionTotals totals) {}

  /** Totals by id, indexed in order of insertion, so that an iteration reads memory in order. */
  private record TotalsTable(
      Long2IntOpenHashMap indexesById, LongArrayList ids, List<DecisionTotals> totals) {
    TotalsTable() {
      this(new Long2IntOpenHashMap(), new LongArrayList(), new ArrayList<>());
    }

    /** Returns the index of {@code id}. */
    int addPart(long id, DecisionTotals part) {
      int index = indexesById.computeIfAbsent(id, _ -> ids.size());
      if (index == ids.size()) {
        ids.add(id);
        totals.add(part);
      } else {
        totals.set(index, totals.get(index).addTotals(part));
      }
      return index;
    }
  }

  private PassDecisions(
      PatchRewrites rewrites,
      List<Decision> withheldDecisions,
      Exchange exchange,
      Consumer<Summary> ownDecisionReceiver) {
    this.rewrites = rewrites;
    this.withheldDecisions = withheldDecisions;
    this.exchange = exchange;
    workerIndex = exchange.getWorkerIndex();
    this.ownDecisionReceiver = ownDecisionReceiver;
    confidences = new SpillableLongList(rewrites.getPool(), rewrites.getCount());
    sharedIds = new SpillableLongList(rewrites.getPool());
    sharedCells = new SpillableLongList(rewrites.getPool());
  }

  /**
   * Sums each decision over the workers, usually in one or two rounds. Every worker calls it.
   *
   * @param withheldDecisions one element per cell
   * @param ownDecisionReceiver receives the decisions that this worker stores, in no particular
   *     order
   */
  public static PassDecisions combineDecisions(
      PatchRewrites rewrites,
      List<Decision> withheldDecisions,
      Exchange exchange,
      Consumer<Summary> ownDecisionReceiver) {
    var decisions = new PassDecisions(rewrites, withheldDecisions, exchange, ownDecisionReceiver);
    decisions.addCells();
    decisions.combineSharedDecisions();
    return decisions;
  }

  /** Whether no worker has a rewrite or a withheld decision. */
  public boolean isPassEmpty() {
    return isPassEmpty;
  }

  /**
   * Returns the rewrites of one batch as a patch stores them: each decision has only its id, and
   * the confidence of the whole decision.
   */
  public List<Rewrite> listPatchRewrites(int batch) {
    return rewrites.listRewrites(
        batch, index -> Decision.fromId(rewrites.getDecision(index).id(), getConfidence(index)));
  }

  public PatchRewrites getRewrites() {
    return rewrites;
  }

  /** Returns the confidence of the whole decision of the rewrite with {@code index}. */
  public float getConfidence(int index) {
    return Float.intBitsToFloat((int) confidences.get(index));
  }

  private void addCells() {
    List<@Nullable EncodedDecision> rowDecisions = new ArrayList<>();
    for (int start = 0; start < rewrites.getCount(); start += rowDecisions.size()) {
      rowDecisions.clear();
      int row = rewrites.getRow(start);
      for (int index = start;
          index < rewrites.getCount() && rewrites.getRow(index) == row;
          index++) {
        rowDecisions.add(rewrites.getDecision(index));
      }
      for (int i = 0; i < rowDecisions.size(); i++) {
        EncodedDecision decision = rowDecisions.get(i);
        if (decision != null && decision.isSingleRow()) {
          combineRowDecision(decision, start, rowDecisions);
        } else if (decision != null) {
          addSharedCell(decision.id(), start + i);
        }
      }
    }
    for (int index = 0; index < withheldDecisions.size(); index++) {
      // Another id, so that it does not lower the confidence of the rewrites that were made.
      addSharedCell(~withheldDecisions.get(index).id(), ~index);
    }
  }

  /**
   * Sums the parts with the id of {@code decision} among {@code rowDecisions}, which are those of
   * the rewrites from {@code start} on, and replaces them with null.
   */
  private void combineRowDecision(
      EncodedDecision decision, int start, List<@Nullable EncodedDecision> rowDecisions) {
    EncodedDecision representative = decision;
    DecisionTotals totals = null;
    for (int i = 0; i < rowDecisions.size(); i++) {
      EncodedDecision part = rowDecisions.get(i);
      if (part != null && part.id() == decision.id()) {
        DecisionTotals cell = getTotals(start + i, part);
        totals = totals == null ? cell : totals.addTotals(cell);
        if (totals.representative().equals(cell.representative())) {
          representative = part;
        }
      }
    }
    Objects.requireNonNull(totals);
    for (int i = 0; i < rowDecisions.size(); i++) {
      EncodedDecision part = rowDecisions.get(i);
      if (part != null && part.id() == decision.id()) {
        setConfidence(start + i, totals);
        rowDecisions.set(i, null);
      }
    }
    ownDecisionReceiver.accept(new Summary(decision.id(), representative, totals));
  }

  private void addSharedCell(long id, int cell) {
    if (sharedIds.getSize() == 0 || sharedIds.get(sharedIds.getSize() - 1) != id) {
      sharedRunCount++;
    }
    sharedIds.add(id);
    sharedCells.add(cell);
  }

  /** Tries a single range first, unless this worker needs more. */
  private void combineSharedDecisions() {
    long maxRangeSize =
        Math.clamp(
            Math.min(
                    rewrites.getPool().getBudgetBytes(),
                    exchange.getResources().availableBytes() / 2)
                / BYTES_PER_DECISION,
            MIN_DECISIONS_PER_RANGE,
            MAX_DECISIONS_PER_RANGE);
    int localRangeCount = (int) Math.ceilDiv(sharedRunCount, maxRangeSize);
    try (MemoryAccount memory = exchange.getMemory().openChild()) {
      memory.reserveBytes(BYTES_PER_DECISION * Math.min(sharedRunCount, maxRangeSize));
      int rangeCount = combineRange(0, 1, localRangeCount);
      for (int range = 0; rangeCount > 1 && range < rangeCount; range++) {
        var _ = combineRange(range, rangeCount, localRangeCount);
      }
    }
  }

  /**
   * Returns the most ranges that any worker needs, and sums the decisions of one range of ids if
   * that is between 1 and {@code rangeCount}. The owner of an id replies in the order of the
   * requests, and only with totals that differ.
   */
  private int combineRange(int range, int rangeCount, int localRangeCount) {
    var table = new TotalsTable();
    IntList representativeCells =
        localRangeCount > rangeCount ? IntList.of() : sumLocalParts(table, range, rangeCount);
    var outbox = new Outbox(exchange);
    int[] owners = new int[table.ids().size()];
    for (int index = 0; index < owners.length; index++) {
      long id = table.ids().getLong(index);
      owners[index] = exchange.getOwner(Hashes.mixBits(id));
      MessageWriter request = outbox.getWriter(owners[index]);
      request.writeFixedLong(id);
      table.totals().get(index).writeTo(request);
    }
    var reductions = new ReductionBatch();
    Supplier<long[]> maxRangeCounts = reductions.addMaximums(localRangeCount);
    Supplier<Boolean> hasAnyCell =
        reductions.addDisjunction(rewrites.getCount() > 0 || !withheldDecisions.isEmpty());
    MessageReader[] requests = outbox.exchangeMessages(reductions.attachTo(exchange));
    isPassEmpty = !hasAnyCell.get();
    int neededRangeCount = Math.toIntExact(maxRangeCounts.get()[0]);
    if (neededRangeCount == 0 || neededRangeCount > rangeCount) {
      return neededRangeCount;
    }
    answerRequests(requests, outbox);
    MessageReader[] replies = outbox.exchangeMessages();
    for (int index = 0; index < owners.length; index++) {
      if (replies[owners[index]].readBoolean()) {
        table.totals().set(index, DecisionTotals.readFrom(replies[owners[index]]));
      }
      DecisionTotals totals = table.totals().get(index);
      if (totals.representative().worker() == workerIndex) {
        EncodedDecision representative = getDecision(representativeCells.getInt(index));
        ownDecisionReceiver.accept(new Summary(table.ids().getLong(index), representative, totals));
      }
    }
    for (int part = 0; part < sharedIds.getSize(); part++) {
      long id = sharedIds.get(part);
      if (Math.floorMod(id, rangeCount) == range && sharedCells.get(part) >= 0) {
        setConfidence((int) sharedCells.get(part), table.totals().get(table.indexesById().get(id)));
      }
    }
    return neededRangeCount;
  }

  /** Fills {@code table}, and returns the cell of the representative at each of its indexes. */
  private IntList sumLocalParts(TotalsTable table, int range, int rangeCount) {
    var representativeCells = new IntArrayList();
    for (int part = 0; part < sharedIds.getSize(); part++) {
      long id = sharedIds.get(part);
      if (Math.floorMod(id, rangeCount) == range) {
        int cell = (int) sharedCells.get(part);
        DecisionTotals totals = getTotals(cell, getDecision(cell));
        int index = table.addPart(id, totals);
        if (index == representativeCells.size()) {
          representativeCells.add(cell);
        } else if (table.totals().get(index).representative().equals(totals.representative())) {
          representativeCells.set(index, cell);
        }
      }
    }
    return representativeCells;
  }

  private static void answerRequests(MessageReader[] messages, Outbox outbox) {
    record Request(int sender, int index, DecisionTotals part) {}
    var owned = new TotalsTable();
    List<Request> requests = new ArrayList<>();
    for (int sender = 0; sender < messages.length; sender++) {
      while (messages[sender].hasRemaining()) {
        long id = messages[sender].readFixedLong();
        DecisionTotals part = DecisionTotals.readFrom(messages[sender]);
        requests.add(new Request(sender, owned.addPart(id, part), part));
      }
    }
    for (Request request : requests) {
      DecisionTotals totals = owned.totals().get(request.index());
      boolean hasOtherParts = !totals.equals(request.part());
      outbox.getWriter(request.sender()).writeBoolean(hasOtherParts);
      if (hasOtherParts) {
        totals.writeTo(outbox.getWriter(request.sender()));
      }
    }
  }

  private EncodedDecision getDecision(int cell) {
    return cell >= 0
        ? rewrites.getDecision(cell)
        : EncodedDecision.encodeDecision(withheldDecisions.get(~cell));
  }

  private DecisionTotals getTotals(int cell, EncodedDecision decision) {
    return cell >= 0
        ? DecisionTotals.ofRewrite(rewrites.getHeader(cell), decision, workerIndex)
        : DecisionTotals.ofWithheldCell(decision, workerIndex);
  }

  private void setConfidence(int rewriteIndex, DecisionTotals totals) {
    confidences.set(rewriteIndex, Float.floatToIntBits(totals.getConfidence()));
  }
}
