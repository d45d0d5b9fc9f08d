package dev.fdrepair.repair.review;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.primitives.Longs;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.exchange.Exchange;
import dev.fdrepair.core.table.Decision;
import dev.fdrepair.core.table.Rewrite;
import dev.fdrepair.repair.RepairResult;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;

/**
 * The decisions in which one worker has a part, with their totals over all workers. Each decision
 * is stored by the worker that has its representative. Immutable once {@link #combineDecisions} has
 * returned it.
 */
public final class PassDecisions {
  private final int worker;
  private final Map<Value, DecisionTotals> totalsById = new HashMap<>();
  private final Map<Value, Decision> representativesById = new HashMap<>();

  /** A whole decision. */
  public record Summary(long id, Decision representative, DecisionTotals totals) {}

  private PassDecisions(int worker) {
    this.worker = worker;
  }

  /** Sums each decision over the workers, in two rounds. Every worker calls it. */
  public static PassDecisions combineDecisions(RepairResult result, Exchange exchange) {
    int worker = exchange.getWorkerIndex();
    var decisions = new PassDecisions(worker);
    for (Rewrite rewrite : Iterables.concat(result.rewritesByBatch())) {
      decisions.addCell(
          rewrite.decision().id(), rewrite.decision(), DecisionTotals.ofRewrite(rewrite, worker));
    }
    for (Decision withheld : result.withheldDecisions()) {
      // Another id, so that it does not lower the confidence of the rewrites that were made.
      decisions.addCell(~withheld.id(), withheld, DecisionTotals.ofWithheldCell(withheld, worker));
    }
    DecisionTotals.SUM.reduceByKey(exchange, decisions.totalsById);
    return decisions;
  }

  /** Returns the confidence of the whole decision that one of this worker's rewrites carries. */
  public float getConfidence(Decision decision) {
    return requireNonNull(totalsById.get(encodeId(decision.id()))).getConfidence();
  }

  /** Returns the decisions that this worker stores, in no particular order. */
  public Stream<Summary> streamOwnDecisions() {
    return totalsById.entrySet().stream()
        .filter(entry -> entry.getValue().representative().worker() == worker)
        .map(entry ->
            new Summary(
                Longs.fromByteArray(entry.getKey().getBytes()),
                requireNonNull(representativesById.get(entry.getKey())),
                entry.getValue()));
  }

  private void addCell(long id, Decision decision, DecisionTotals cell) {
    Value key = encodeId(id);
    if (totalsById
        .merge(key, cell, DecisionTotals::addTotals)
        .representative()
        .equals(cell.representative())) {
      representativesById.put(key, decision);
    }
  }

  private static Value encodeId(long id) {
    return Value.wrap(Longs.toByteArray(id));
  }
}
