package dev.fdrepair.client.table;

import com.google.common.collect.Lists;
import dev.fdrepair.client.table.proto.CutState;
import dev.fdrepair.client.table.proto.PositionRequest;
import dev.fdrepair.client.table.proto.ViewSelector;
import dev.fdrepair.client.table.wire.RowMethods;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.env.Futures;
import dev.fdrepair.core.env.Scheduler;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Finds a <em>cut</em> of one table: a state of each of some shards, such that together they have
 * all or nothing of every transaction. Thread-safe.
 *
 * <p>A transaction that any shard has applied is prepared on all others, and a read waits for the
 * prepared ones. So a round of reads is a cut if no shard has applied a transaction since an
 * earlier round, which may be that of an earlier query.
 */
final class TransactionCuts {
  /** After this many rounds, the shards hold back new transactions. */
  private static final int OPTIMISTIC_ROUND_COUNT = 2;

  private static final Duration RENEWAL_INTERVAL = RowMethods.CUT_LEASE_DURATION.dividedBy(5);

  /** The latest transaction position that this client has seen of each shard. */
  private final Map<Integer, Observation> observations = new ConcurrentHashMap<>();

  private final AtomicLong observationCount = new AtomicLong();

  /**
   * {@code number} orders the first sight of {@code transactionPosition} among those of all shards.
   */
  private record Observation(long transactionPosition, long number) {}

  /** Returns the argument for {@link #recordPosition} in a round that starts after this call. */
  long startRound() {
    return observationCount.get();
  }

  /**
   * Notes a position that a shard has reported, and returns whether it was known before {@code
   * round}.
   */
  boolean recordPosition(int shard, long transactionPosition, long round) {
    return transactionPosition == 0
        || observations
                .compute(
                    shard,
                    (_, known) ->
                        known != null && known.transactionPosition() == transactionPosition
                            ? known
                            : new Observation(
                                transactionPosition, observationCount.incrementAndGet()))
                .number()
            <= round;
  }

  /** Yields the state of each of {@code shards} in a cut, which they retain for one lease. */
  CompletableFuture<List<CutState>> fetchCut(
      TableContext table, ViewSelector view, List<Integer> shards) {
    var search = new Search(table, view, shards);
    return search.runRound(1).whenComplete((_, _) -> search.releaseHold());
  }

  /** Yields whether a finished round of reads, which has seen {@code positions}, is a cut. */
  CompletableFuture<Boolean> confirmCut(
      TableContext table, List<Integer> shards, List<Long> positions) {
    return shards.size() <= 1
        ? CompletableFuture.completedFuture(true)
        : fetchStates(table, PositionRequest.newBuilder().setView(table.createSelector()), shards)
            .thenApply(states ->
                Lists.transform(states, CutState::getTransactionPosition).equals(positions));
  }

  /**
   * Renews the cut of {@code view} on all replicas, so that its reads survive a change of leader.
   */
  static Lease startLease(TableContext table, ViewSelector view) {
    return Lease.start(
        table.client().getScheduler(),
        RENEWAL_INTERVAL,
        () ->
            view.getTransactionPositionsMap()
                .keySet()
                .forEach(shard -> {
                  PositionRequest request =
                      PositionRequest.newBuilder()
                          .setShard(shard)
                          .setView(selectShard(view, shard))
                          .build();
                  for (int node : table.getRouter().getReplicas(shard)) {
                    table.client().getTransport().send(node, RowMethods.RENEW_CUT, request);
                  }
                }));
  }

  /** Returns {@code view} without the positions of the other shards. */
  static ViewSelector selectShard(ViewSelector view, int shard) {
    if (!view.containsTransactionPositions(shard)) {
      return view;
    }
    return view.toBuilder()
        .clearTransactionPositions()
        .putTransactionPositions(shard, view.getTransactionPositionsOrThrow(shard))
        .build();
  }

  private static CompletableFuture<List<CutState>> fetchStates(
      TableContext table, PositionRequest.Builder request, List<Integer> shards) {
    return Futures.collectResults(
        shards.stream()
            .map(shard ->
                table
                    .getRouter()
                    .callLeader(
                        shard,
                        RowMethods.OPEN_CUT,
                        request.setShard(shard).build(),
                        table.getPageTimeout()))
            .toList());
  }

  /** The rounds for one cut, of which one runs at a time. */
  private final class Search {
    private final TableContext table;
    private final List<Integer> shards;
    private final PositionRequest.Builder request;
    private final Scheduler scheduler;
    private final long deadlineNanos;

    Search(TableContext table, ViewSelector view, List<Integer> shards) {
      this.table = table;
      this.shards = shards;
      request = PositionRequest.newBuilder().setView(view);
      scheduler = table.client().getScheduler();
      deadlineNanos = scheduler.getNanoTime() + table.getPageTimeout().toNanos();
    }

    CompletableFuture<List<CutState>> runRound(int roundCount) {
      long startNanos = scheduler.getNanoTime();
      if (startNanos - deadlineNanos > 0) {
        throw new FdRepairException(
            ErrorCode.UNAVAILABLE,
            "the shards found no state between their transactions within %d ms"
                .formatted(table.getPageTimeout().toMillis()));
      }
      if (roundCount == OPTIMISTIC_ROUND_COUNT + 1) {
        request.setHoldId(table.client().getRandom().nextLong() | 1);
      }
      long round = startRound();
      return fetchStates(table, request, shards)
          .thenCompose(states -> {
            boolean isCut = true;
            for (int index = 0; index < shards.size(); index++) {
              isCut &=
                  recordPosition(
                      shards.get(index), states.get(index).getTransactionPosition(), round);
            }
            // After a slow round, the first shards' leases would end before their renewal.
            boolean isRecent =
                scheduler.getNanoTime() - startNanos < RowMethods.CUT_LEASE_DURATION.toNanos() / 2;
            return isRecent && isCut
                ? CompletableFuture.completedFuture(states)
                : runRound(roundCount + 1);
          });
    }

    void releaseHold() {
      if (request.getHoldId() != 0) {
        for (int shard : shards) {
          table
              .client()
              .getTransport()
              .send(
                  table.getRouter().getPresumedLeader(shard),
                  RowMethods.RENEW_CUT,
                  request.setShard(shard).build());
        }
      }
    }
  }
}
