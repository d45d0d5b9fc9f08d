package dev.fdrepair.repair.review;

import dev.fdrepair.core.Hashes;
import dev.fdrepair.core.exchange.Exchange;
import dev.fdrepair.core.table.Decision;
import dev.fdrepair.core.table.Rewrite;
import dev.fdrepair.repair.RepairResult;
import dev.fdrepair.repair.wire.MessageReader;
import dev.fdrepair.repair.wire.MessageWriter;
import dev.fdrepair.repair.wire.Outbox;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The decisions in which one worker has a part, with their totals over all workers. Each decision
 * is stored by the worker that has its representative. Immutable once {@link #combineDecisions} has
 * returned it.
 */
public final class PassDecisions {
  /** So many of a worker's decisions take part in one exchange, which bounds the owners' heap. */
  private static final int DECISIONS_PER_RANGE = 1 << 18;

  /** The batch index in the position of a withheld decision. */
  private static final int WITHHELD = -1;

  private final RepairResult result;
  private final int worker;
  private final TotalsTable table;

  /**
   * By index in {@link #table}, a batch above the index of a rewrite in it. The rewrites may not
   * all fit on the heap as objects.
   */
  private final LongArrayList representatives = new LongArrayList();

  /** A whole decision. */
  public record Summary(long id, Decision representative, DecisionTotals totals) {}

  /** Totals by id, indexed in order of insertion, so that an iteration reads memory in order. */
  private record TotalsTable(
      Long2IntOpenHashMap indexesById, LongArrayList ids, List<DecisionTotals> totals) {
    TotalsTable(int capacity) {
      this(
          new Long2IntOpenHashMap(capacity),
          new LongArrayList(capacity),
          new ArrayList<>(capacity));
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

  private PassDecisions(RepairResult result, int worker, int capacity) {
    this.result = result;
    this.worker = worker;
    this.table = new TotalsTable(capacity);
  }

  /** Sums each decision over the workers, in three or more rounds. Every worker calls it. */
  public static PassDecisions combineDecisions(RepairResult result, Exchange exchange) {
    int worker = exchange.getWorkerIndex();
    int rewriteCount = result.rewritesByBatch().stream().mapToInt(List::size).sum();
    var decisions = new PassDecisions(result, worker, Math.min(rewriteCount, DECISIONS_PER_RANGE));
    for (int batch = 0; batch < result.rewritesByBatch().size(); batch++) {
      int index = 0;
      for (Rewrite rewrite : result.rewritesByBatch().get(batch)) {
        decisions.addCell(
            rewrite.decision().id(), batch, index++, DecisionTotals.ofRewrite(rewrite, worker));
      }
    }
    int index = 0;
    for (Decision withheld : result.withheldDecisions()) {
      // Another id, so that it does not lower the confidence of the rewrites that were made.
      decisions.addCell(
          ~withheld.id(), WITHHELD, index++, DecisionTotals.ofWithheldCell(withheld, worker));
    }
    long[] localRangeCount = {Math.ceilDiv(decisions.representatives.size(), DECISIONS_PER_RANGE)};
    int rangeCount = (int) exchange.reduceLongs(localRangeCount, Math::max)[0];
    for (int range = 0; range < rangeCount; range++) {
      decisions.exchangeTotals(exchange, range, rangeCount);
    }
    return decisions;
  }

  /** Returns the confidence of the whole decision that one of this worker's rewrites carries. */
  public float getConfidence(Decision decision) {
    return table.totals().get(table.indexesById().get(decision.id())).getConfidence();
  }

  /** Returns the decisions that this worker stores, in no particular order. */
  public Stream<Summary> streamOwnDecisions() {
    return IntStream.range(0, representatives.size())
        .filter(index -> table.totals().get(index).representative().worker() == worker)
        .mapToObj(index ->
            new Summary(
                table.ids().getLong(index),
                getDecision(representatives.getLong(index)),
                table.totals().get(index)));
  }

  private Decision getDecision(long position) {
    int batch = (int) (position >> Integer.SIZE);
    return batch == WITHHELD
        ? result.withheldDecisions().get((int) position)
        : result.rewritesByBatch().get(batch).get((int) position).decision();
  }

  private void addCell(long id, int batch, int indexInBatch, DecisionTotals cell) {
    long position = ((long) batch << Integer.SIZE) | indexInBatch;
    int index = table.addPart(id, cell);
    if (index == representatives.size()) {
      representatives.add(position);
    } else if (table.totals().get(index).representative().equals(cell.representative())) {
      representatives.set(index, position);
    }
  }

  /** The owner of an id replies in the order of the requests, and only with totals that differ. */
  private void exchangeTotals(Exchange exchange, int range, int rangeCount) {
    int[] indexes =
        IntStream.range(0, table.ids().size())
            .filter(index -> Math.floorMod(table.ids().getLong(index), rangeCount) == range)
            .toArray();
    int[] owners =
        Arrays.stream(indexes)
            .map(index -> exchange.getOwner(Hashes.mixBits(table.ids().getLong(index))))
            .toArray();
    var outbox = new Outbox(exchange);
    for (int i = 0; i < owners.length; i++) {
      MessageWriter request = outbox.getWriter(owners[i]);
      request.writeFixedLong(table.ids().getLong(indexes[i]));
      table.totals().get(indexes[i]).writeTo(request);
    }
    answerRequests(outbox, owners.length);
    MessageReader[] replies = outbox.exchangeMessages();
    for (int i = 0; i < owners.length; i++) {
      if (replies[owners[i]].readBoolean()) {
        table.totals().set(indexes[i], DecisionTotals.readFrom(replies[owners[i]]));
      }
    }
  }

  private static void answerRequests(Outbox outbox, int expectedCount) {
    record Request(int sender, int index, DecisionTotals part) {}
    var owned = new TotalsTable(expectedCount);
    List<Request> requests = new ArrayList<>(expectedCount);
    outbox.exchangeRecords((reader, sender) -> {
      long id = reader.readFixedLong();
      DecisionTotals part = DecisionTotals.readFrom(reader);
      requests.add(new Request(sender, owned.addPart(id, part), part));
    });
    for (Request request : requests) {
      DecisionTotals totals = owned.totals().get(request.index());
      boolean hasOtherParts = !totals.equals(request.part());
      outbox.getWriter(request.sender()).writeBoolean(hasOtherParts);
      if (hasOtherParts) {
        totals.writeTo(outbox.getWriter(request.sender()));
      }
    }
  }
}
