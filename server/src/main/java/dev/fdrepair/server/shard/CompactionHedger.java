package dev.fdrepair.server.shard;

import com.google.common.collect.Comparators;
import com.google.protobuf.BoolValue;
import com.google.protobuf.Empty;
import dev.fdrepair.client.routing.LeaderRouter;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.env.Futures;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.rpc.Dispatcher;
import dev.fdrepair.rpc.Method;
import dev.fdrepair.rpc.Role;
import dev.fdrepair.server.shard.proto.HedgeOffer;
import dev.fdrepair.server.shard.proto.HedgeResult;
import dev.fdrepair.server.shard.state.ShardReplica;
import dev.fdrepair.storage.TableStore;
import dev.fdrepair.storage.compaction.CompactionStep;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;

/**
 * Has an idle follower repeat the compaction of a slow leader. Among hundreds of machines, a few
 * are always several times slower than the rest, and a night's pass waits for the last sweep.
 *
 * <p>A node that has finished a large compaction offers that speed to the leaders which have not.
 * If one accepts, both compute the same input, and the first result in the log counts. Thread-safe.
 */
final class CompactionHedger {
  private static final Method<HedgeOffer, BoolValue> OFFER_HEDGE =
      Method.of("shard.offerHedge", Role.NODE, HedgeOffer.parser(), BoolValue.parser());
  private static final Method<HedgeResult, Empty> INSTALL_HEDGE =
      Method.of("shard.installHedge", Role.NODE, HedgeResult.parser(), Empty.parser());

  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

  /** While a large compaction is open, each delay of an offer delays the end of a load. */
  private static final Duration ACTIVE_POLL_INTERVAL = Duration.ofMillis(100);

  private static final Duration OFFER_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration INSTALL_TIMEOUT = Duration.ofSeconds(30);

  /** A follower first has to read the table from its disk. */
  private static final Duration MIN_HEDGE_DURATION = Duration.ofSeconds(2);

  private final Scheduler scheduler;
  private final LeaderRouter router;
  private final int nodeId;
  private final Collection<ShardReplica> replicas;
  private final IntFunction<ShardReplica> replicasByShard;
  private volatile boolean isHedging;
  private volatile boolean hasLargeCompaction;

  private record Candidate(ShardReplica replica, TableStore store, HedgeOffer offer) {}

  CompactionHedger(
      Scheduler scheduler,
      LeaderRouter router,
      int nodeId,
      Collection<ShardReplica> replicas,
      IntFunction<ShardReplica> replicasByShard) {
    this.scheduler = scheduler;
    this.router = router;
    this.nodeId = nodeId;
    this.replicas = replicas;
    this.replicasByShard = replicasByShard;
  }

  void start(Dispatcher dispatcher) {
    dispatcher.register(
        OFFER_HEDGE, offer -> CompletableFuture.completedFuture(BoolValue.of(answerOffer(offer))));
    dispatcher.register(INSTALL_HEDGE, this::installResult);
    schedulePoll();
  }

  boolean isHedging() {
    return isHedging;
  }

  /** Whether the last poll has found a large compaction open on a replica. It takes no lock. */
  boolean hasLargeCompaction() {
    return hasLargeCompaction;
  }

  private void schedulePoll() {
    scheduler.schedule(
        hasLargeCompaction ? ACTIVE_POLL_INTERVAL : POLL_INTERVAL,
        () ->
            Futures.onCompletion(
                CompletableFuture.completedFuture(true).thenCompose(_ -> pollReplicas()),
                (_, _) -> {
                  isHedging = false;
                  schedulePoll();
                }));
  }

  private CompletableFuture<?> pollReplicas() {
    hasLargeCompaction =
        replicas.stream()
            .flatMap(replica -> replica.listStores().stream())
            .anyMatch(store -> store.getCompactionStep().findLargeCompaction() != 0);
    return offerHedges(listCandidates().iterator());
  }

  private List<Candidate> listCandidates() {
    List<Candidate> candidates = new ArrayList<>();
    for (ShardReplica replica : replicas) {
      if (replica.getGroup().getStatus().isLeader()) {
        if (replica.listStores().stream()
            .anyMatch(
                store -> store.isCompacting() && !store.getCompactionStep().isReplicating())) {
          return List.of();
        }
        continue;
      }
      replica
          .getStoresByTableId()
          .forEach((tableId, store) -> {
            long beginPosition = store.getCompactionStep().findLargeCompaction();
            if (beginPosition != 0) {
              estimateDuration(tableId)
                  .ifPresent(duration ->
                      candidates.add(
                          new Candidate(
                              replica,
                              store,
                              HedgeOffer.newBuilder()
                                  .setShard(replica.getGroup().getId().value())
                                  .setTableId(tableId)
                                  .setBeginPosition(beginPosition)
                                  .setDurationMillis(duration.toMillis())
                                  .build())));
            }
          });
    }
    return candidates;
  }

  private Optional<Duration> estimateDuration(long tableId) {
    return replicas.stream()
        .flatMap(replica -> replica.findLeaderTable(tableId).stream())
        .flatMap(table -> table.store().getCompactionStep().getPace().findRecentDuration().stream())
        .max(Duration::compareTo)
        .map(duration -> Comparators.max(duration, MIN_HEDGE_DURATION));
  }

  /** Completes once all have refused, or the hedge of the first that accepts has ended. */
  private CompletableFuture<?> offerHedges(Iterator<Candidate> candidates) {
    if (!candidates.hasNext()) {
      return CompletableFuture.completedFuture(true);
    }
    Candidate candidate = candidates.next();
    HedgeOffer offer = candidate.offer();
    return router
        .callLeader(offer.getShard(), OFFER_HEDGE, offer, OFFER_TIMEOUT)
        .exceptionally(_ -> BoolValue.of(false))
        .thenCompose(answer ->
            (answer.getValue() ? runHedge(candidate) : offerHedges(candidates))
                .thenApply(_ -> true));
  }

  private CompletableFuture<?> runHedge(Candidate candidate) {
    isHedging = true;
    HedgeOffer offer = candidate.offer();
    CompactionStep.Installer installer =
        (baseFileName, fileNames) ->
            router.callLeader(
                offer.getShard(),
                INSTALL_HEDGE,
                HedgeResult.newBuilder()
                    .setOffer(offer)
                    .setSourceNode(nodeId)
                    .setBaseFileName(baseFileName)
                    .addAllFileNames(fileNames)
                    .build(),
                INSTALL_TIMEOUT);
    CompletableFuture<?> hedge =
        candidate
            .replica()
            .startReadTask(() -> {
              candidate.store().getCompactionStep().runHedge(offer.getBeginPosition(), installer);
              return true;
            });
    Futures.logFailure("The hedge of a compaction of shard " + offer.getShard(), hedge);
    return hedge;
  }

  private boolean answerOffer(HedgeOffer offer) {
    return getLeaderStep(offer)
        .getPace()
        .tryGrantHedge(offer.getBeginPosition(), Duration.ofMillis(offer.getDurationMillis()));
  }

  private CompletableFuture<Empty> installResult(HedgeResult result) {
    HedgeOffer offer = result.getOffer();
    CompactionStep step = getLeaderStep(offer);
    if (step.findLargeCompaction() != offer.getBeginPosition()) {
      return CompletableFuture.completedFuture(Empty.getDefaultInstance());
    }
    return replicasByShard
        .apply(offer.getShard())
        .getGroup()
        .getFiles()
        .fetchFiles(result.getFileNamesList(), List.of(result.getSourceNode()))
        .thenCompose(_ ->
            step.createInstaller(offer.getBeginPosition())
                .installBase(result.getBaseFileName(), result.getFileNamesList()))
        .thenApply(_ -> Empty.getDefaultInstance());
  }

  private CompactionStep getLeaderStep(HedgeOffer offer) {
    return replicasByShard
        .apply(offer.getShard())
        .findLeaderTable(offer.getTableId())
        .orElseThrow(() ->
            new FdRepairException(
                ErrorCode.NOT_LEADER,
                "node %d does not lead shard %d".formatted(nodeId, offer.getShard())))
        .store()
        .getCompactionStep();
  }
}
