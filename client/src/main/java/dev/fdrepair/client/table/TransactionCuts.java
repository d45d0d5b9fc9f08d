package dev.fdrepair.client.table;

import com.google.common.collect.Lists;
import com.google.protobuf.Empty;
import dev.fdrepair.client.routing.LeaderRouter;
import dev.fdrepair.client.table.proto.CutState;
import dev.fdrepair.client.table.proto.PositionRequest;
import dev.fdrepair.client.table.proto.ViewSelector;
import dev.fdrepair.client.table.wire.RowMethods;
import dev.fdrepair.core.env.Futures;
import dev.fdrepair.rpc.Method;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntFunction;

/**
 * What a client knows of the <em>cuts</em> of one table. A cut is a state of each of some shards,
 * such that together they have all or nothing of every transaction. Thread-safe.
 *
 * <p>A transaction that any shard has applied is prepared on all others, and a read waits for the
 * prepared ones. So a round of reads is a cut if no shard has applied a transaction since an
 * earlier round, which may be that of an earlier query.
 */
final class TransactionCuts {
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
  static Lease startLease(CutSearch.Target target, ViewSelector view) {
    LeaderRouter router = target.table().getRouter();
    var hasRenewed = new AtomicBoolean();
    return Lease.start(
        target.table().client().getScheduler(),
        RENEWAL_INTERVAL,
        () -> {
          hasRenewed.set(true);
          sendToReplicas(target, view, RowMethods.RENEW_CUT, router::getReplicas);
        },
        () -> {
          if (target.readerId() != 0) {
            sendToReplicas(
                target,
                view,
                RowMethods.CLOSE_CUT,
                shard ->
                    hasRenewed.get()
                        ? router.getReplicas(shard)
                        : List.of(router.getPresumedLeader(shard)));
          }
        });
  }

  private static void sendToReplicas(
      CutSearch.Target target,
      ViewSelector view,
      Method<PositionRequest, Empty> method,
      IntFunction<List<Integer>> nodeLister) {
    for (int shard : target.shards()) {
      PositionRequest request =
          target.createRequest().setShard(shard).setView(selectShard(view, shard)).build();
      for (int node : nodeLister.apply(shard)) {
        target.table().client().getTransport().send(node, method, request);
      }
    }
  }

  /** Returns {@code view} without the positions of the other shards. */
  static ViewSelector selectShard(ViewSelector view, int shard) {
    if (!view.containsTransactionPositions(shard)) {
      return view;
    }
    ViewSelector.Builder selector =
        view.toBuilder()
            .clearTransactionPositions()
            .clearWritePositions()
            .clearPreferredWritePositions()
            .putTransactionPositions(shard, view.getTransactionPositionsOrThrow(shard));
    if (view.containsWritePositions(shard)) {
      selector.putWritePositions(shard, view.getWritePositionsOrThrow(shard));
    }
    if (view.containsPreferredWritePositions(shard)) {
      selector.putPreferredWritePositions(shard, view.getPreferredWritePositionsOrThrow(shard));
    }
    return selector.build();
  }

  static CompletableFuture<List<CutState>> fetchStates(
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
}
