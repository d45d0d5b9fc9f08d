package dev.fdrepair.repair.review;

import com.google.common.collect.Iterables;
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
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The decisions in which one worker has a part, with their totals over all workers. Each decision
 * is stored by the worker that has its representative. Immutable once {@link #combineDecisions} has
 * returned it.
 */
public final class PassDecisions {
  private final int worker;
  private final TotalsTable table;

  /** By index in {@link #table}. */
  private final List<Decision> representatives = new ArrayList<>();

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

  private PassDecisions(int worker, int capacity) {
    this.worker = worker;
    this.table = new TotalsTable(capacity);
  }

  /** Sums each decision over the workers, in two rounds. Every worker calls it. */
  public static PassDecisions combineDecisions(RepairResult result, Exchange exchange) {
    int worker = exchange.getWorkerIndex();
    var decisions =
        new PassDecisions(worker, result.rewritesByBatch().stream().mapToInt(List::size).sum());
    for (Rewrite rewrite : Iterables.concat(result.rewritesByBatch())) {
      decisions.addCell(
          rewrite.decision().id(), rewrite.decision(), DecisionTotals.ofRewrite(rewrite, worker));
    }
    for (Decision withheld : result.withheldDecisions()) {
      // Another id, so that it does not lower the confidence of the rewrites that were made.
      decisions.addCell(~withheld.id(), withheld, DecisionTotals.ofWithheldCell(withheld, worker));
    }
    decisions.exchangeTotals(exchange);
    return decisions;
  }

  /** Returns the confidence of the whole decision that one of this worker's rewrites carries. */
  public float getConfidence(Decision decision) {
    return table.totals().get(table.indexesById().get(decision.id())).getConfidence();
  }

  /** Returns the decisions that this worker stores, in no particular order. */
  public Stream<Summary> streamOwnDecisions() {
    return IntStream.range(0, representatives.size())
        .mapToObj(index ->
            new Summary(
                table.ids().getLong(index), representatives.get(index), table.totals().get(index)))
        .filter(summary -> summary.totals().representative().worker() == worker);
  }

  private void addCell(long id, Decision decision, DecisionTotals cell) {
    int index = table.addPart(id, cell);
    if (index == representatives.size()) {
      representatives.add(decision);
    } else if (table.totals().get(index).representative().equals(cell.representative())) {
      representatives.set(index, decision);
    }
  }

  /** The owner of an id replies in the order of the requests, and only with totals that differ. */
  private void exchangeTotals(Exchange exchange) {
    int[] owners =
        table.ids().longStream().mapToInt(id -> exchange.getOwner(Hashes.mixBits(id))).toArray();
    var outbox = new Outbox(exchange);
    for (int index = 0; index < owners.length; index++) {
      MessageWriter request = outbox.getWriter(owners[index]);
      request.writeFixedLong(table.ids().getLong(index));
      table.totals().get(index).writeTo(request);
    }
    answerRequests(outbox, owners.length);
    MessageReader[] replies = outbox.exchangeMessages();
    for (int index = 0; index < owners.length; index++) {
      if (replies[owners[index]].readBoolean()) {
        table.totals().set(index, DecisionTotals.readFrom(replies[owners[index]]));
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
