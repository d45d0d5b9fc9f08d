package dev.fdrepair.client.table;

import dev.fdrepair.client.table.proto.CutState;
import dev.fdrepair.client.table.proto.PositionRequest;
import dev.fdrepair.client.table.proto.ViewSelector;
import dev.fdrepair.client.table.wire.RowMethods;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.env.Futures;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The rounds that find one {@linkplain TransactionCuts cut} of one or more tables. One round runs
 * at a time.
 */
final class CutSearch {
  /** After this many rounds, the shards hold back new transactions. */
  private static final int OPTIMISTIC_ROUND_COUNT = 2;

  private final List<Target> targets;
  private final TableClient client;
  private final Duration timeout;
  private final long deadlineNanos;
  private long holdId;

  /** Some shards of one table. {@code readerId} is 0 if nothing releases their cut. */
  record Target(
      TableContext table, ViewSelector view, List<Integer> shards, CutKind kind, long readerId) {
    static Target create(
        TableContext table, ViewSelector view, List<Integer> shards, CutKind kind) {
      long readerId = kind == CutKind.IMMEDIATE ? 0 : table.client().getRandom().nextLong() | 1;
      return new Target(table, view, shards, kind, readerId);
    }

    /** Returns a request that names the reader, and lacks a shard and a view. */
    PositionRequest.Builder createRequest() {
      PositionRequest.Builder request = PositionRequest.newBuilder();
      return kind == CutKind.REPEATABLE
          ? request.setReaderId(readerId)
          : request.setLeaseId(readerId).setRetainsWrites(kind == CutKind.RETAINED);
    }
  }

  private CutSearch(List<Target> targets) {
    this.targets = targets;
    client = targets.getFirst().table().client();
    timeout = targets.getFirst().table().getPageTimeout();
    deadlineNanos = client.getScheduler().getNanoTime() + timeout.toNanos();
  }

  /** Yields, for each target, the states of its shards, which retain the cut for one lease. */
  static CompletableFuture<List<List<CutState>>> fetchCut(List<Target> targets) {
    var search = new CutSearch(targets);
    return search.runRound(1).whenComplete((_, _) -> search.releaseHolds());
  }

  private CompletableFuture<List<List<CutState>>> runRound(int roundCount) {
    long startNanos = client.getScheduler().getNanoTime();
    if (startNanos - deadlineNanos > 0) {
      throw new FdRepairException(
          ErrorCode.UNAVAILABLE,
          "the shards found no state between their transactions within %d ms"
              .formatted(timeout.toMillis()));
    }
    if (roundCount == OPTIMISTIC_ROUND_COUNT + 1) {
      holdId = client.getRandom().nextLong() | 1;
    }
    // The known positions of every table must precede the first request to any.
    long[] rounds =
        targets.stream().mapToLong(target -> target.table().getCuts().startRound()).toArray();
    return Futures.collectResults(
            targets.stream()
                .map(target ->
                    TransactionCuts.fetchStates(
                        target.table(), createRequest(target), target.shards()))
                .toList())
        .thenCompose(states -> {
          boolean isCut = true;
          for (int index = 0; index < targets.size(); index++) {
            isCut &= recordPositions(targets.get(index), states.get(index), rounds[index]);
          }
          // After a slow round, the first shards' leases would end before their renewal.
          boolean isRecent =
              client.getScheduler().getNanoTime() - startNanos
                  < RowMethods.CUT_LEASE_DURATION.toNanos() / 2;
          return isRecent && isCut
              ? CompletableFuture.completedFuture(states)
              : runRound(roundCount + 1);
        });
  }

  /** Returns whether all positions were known before {@code round}. */
  private static boolean recordPositions(Target target, List<CutState> states, long round) {
    TransactionCuts cuts = target.table().getCuts();
    boolean areKnown = true;
    for (int index = 0; index < states.size(); index++) {
      areKnown &=
          cuts.recordPosition(
              target.shards().get(index), states.get(index).getTransactionPosition(), round);
    }
    return areKnown;
  }

  private PositionRequest.Builder createRequest(Target target) {
    return target.createRequest().setView(target.view()).setHoldId(holdId);
  }

  private void releaseHolds() {
    if (holdId == 0) {
      return;
    }
    for (Target target : targets) {
      for (int shard : target.shards()) {
        client
            .getTransport()
            .send(
                target.table().getRouter().getPresumedLeader(shard),
                RowMethods.RENEW_CUT,
                createRequest(target).setShard(shard).build());
      }
    }
  }
}
