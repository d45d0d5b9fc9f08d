package dev.fdrepair.server.shard;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import dev.fdrepair.client.controller.ControllerClient;
import dev.fdrepair.client.load.proto.LoadUndo;
import dev.fdrepair.client.load.proto.LoadUndoCounts;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.env.Futures;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.rpc.Dispatcher;
import dev.fdrepair.rpc.Method;
import dev.fdrepair.rpc.Role;
import dev.fdrepair.rpc.TrafficClass;
import dev.fdrepair.server.shard.proto.OperationAttempt;
import dev.fdrepair.server.shard.proto.OperationProgress;
import dev.fdrepair.server.shard.proto.StagedFile;
import dev.fdrepair.server.shard.proto.SupportRequest;
import dev.fdrepair.server.shard.proto.SupportResponse;
import dev.fdrepair.server.shard.state.ShardReplica;
import dev.fdrepair.server.shard.state.ShardTable;
import dev.fdrepair.storage.undo.Dependency;
import dev.fdrepair.storage.undo.LoadUndoWriter;
import dev.fdrepair.storage.undo.SupportIndex;
import dev.fdrepair.storage.undo.UndoneLoad;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Computes the patches of the undo of a load. It keeps each local shard's {@link SupportIndex} for
 * the other shards until the undo has ended. Thread-safe.
 */
final class LoadUndoService {
  private static final Method<SupportRequest, SupportResponse> COUNT_SUPPORT =
      Method.of("shard.countSupport", Role.NODE, SupportRequest.parser(), SupportResponse.parser())
          .withTrafficClass(TrafficClass.BULK);

  /** The first query of a shard builds its index. */
  private static final Duration QUERY_TIMEOUT = Duration.ofMinutes(10);

  private static final Duration RELEASE_INTERVAL = Duration.ofSeconds(5);

  /** Bounds the requests that one shard holds in memory. */
  private static final int MAX_CONCURRENT_QUERIES = 16;

  private final Scheduler scheduler;
  private final IntFunction<ShardReplica> replicas;
  private final ControllerClient controller;
  private final Map<IndexId, CompletableFuture<SupportIndex>> indexes = new HashMap<>();

  private record IndexId(ShardReplica replica, long tableId, long operationId) {}

  LoadUndoService(
      Scheduler scheduler, IntFunction<ShardReplica> replicas, ControllerClient controller) {
    this.scheduler = scheduler;
    this.replicas = replicas;
    this.controller = controller;
  }

  void registerHandlers(Dispatcher dispatcher) {
    dispatcher.register(COUNT_SUPPORT, this::countSupport);
  }

  /** Runs on the shard's Raft executor. The task may run on any thread. */
  Callable<StagedFile.Builder> createTask(ShardTable table, OperationAttempt undo) {
    UndoneLoad load = openLoad(table, undo);
    return () -> {
      LoadUndoWriter.Result result =
          LoadUndoWriter.writePatch(load, hashes -> queryAllShards(undo, hashes));
      return UndoTasks.describePatch(result.patch())
          .setLoadUndo(
              LoadUndoCounts.newBuilder()
                  .setRevertedRewrites(result.revertedRewriteCount())
                  .setDeletedRows(result.deletedRowCount())
                  .setRestoredRows(result.restoredRowCount())
                  .setSkippedRows(result.skippedRowCount()));
    };
  }

  private static UndoneLoad openLoad(ShardTable table, OperationAttempt undo) {
    LoadUndo request = undo.getReview().getLoadUndo();
    return new UndoneLoad(
        table.store(),
        new UndoneLoad.Request(
            undo.getOperationId(),
            undo.getSourceOperationId(),
            request.hasFileIndex() ? OptionalInt.of(request.getFileIndex()) : OptionalInt.empty(),
            request.getUndoneLoadIdsList(),
            request.getEarlierUndoIdsList(),
            request.getDependenciesList().stream()
                .map(dependency ->
                    new Dependency(dependency.getDeterminantList(), dependency.getDependent()))
                .toList()));
  }

  private long[] queryAllShards(OperationAttempt undo, long[] hashes) {
    SupportRequest template =
        SupportRequest.newBuilder().setOperation(undo).addAllHashes(Longs.asList(hashes)).build();
    List<Integer> shards =
        IntStream.range(0, undo.getShardCount())
            .boxed()
            .collect(Collectors.toCollection(ArrayList::new));
    // The shards start at different peers.
    Collections.rotate(shards, (int) hashes[0]);
    long[] counts = new long[hashes.length];
    for (List<Integer> batch : Lists.partition(shards, MAX_CONCURRENT_QUERIES)) {
      List<CompletableFuture<SupportResponse>> responses =
          batch.stream()
              .map(shard ->
                  controller
                      .getRouter()
                      .callLeader(
                          shard,
                          COUNT_SUPPORT,
                          template.toBuilder().setShard(shard).build(),
                          QUERY_TIMEOUT))
              .toList();
      for (SupportResponse response : scheduler.await(Futures.collectResults(responses))) {
        for (int match = 0; match < response.getIndexesCount(); match++) {
          counts[response.getIndexes(match)] += response.getCounts(match);
        }
      }
    }
    return counts;
  }

  private CompletableFuture<SupportResponse> countSupport(SupportRequest request) {
    OperationAttempt undo = request.getOperation();
    var id =
        new IndexId(replicas.apply(request.getShard()), undo.getTableId(), undo.getOperationId());
    return openIndex(id, undo)
        .thenCompose(index ->
            id.replica()
                .readInTask(
                    ShardReplica.selectLiveTable(id.tableId()),
                    table -> {
                      checkOpen(table, id);
                      return () -> countRows(index, request);
                    }));
  }

  private static SupportResponse countRows(SupportIndex index, SupportRequest request) {
    SupportResponse.Builder response = SupportResponse.newBuilder();
    for (int hashIndex = 0; hashIndex < request.getHashesCount(); hashIndex++) {
      long count = index.countRows(request.getHashes(hashIndex));
      if (count > 0) {
        response.addIndexes(hashIndex).addCounts(count);
      }
    }
    return response.build();
  }

  private synchronized CompletableFuture<SupportIndex> openIndex(
      IndexId id, OperationAttempt undo) {
    CompletableFuture<SupportIndex> index = indexes.get(id);
    if (index != null && !index.isCompletedExceptionally()) {
      return index;
    }
    if (index == null) {
      scheduleRelease(id);
    }
    index =
        id.replica()
            .readInTask(
                ShardReplica.selectLiveTable(id.tableId()),
                table -> {
                  checkOpen(table, id);
                  UndoneLoad load = openLoad(table, undo);
                  return () -> new SupportIndex(load);
                });
    indexes.put(id, index);
    return index;
  }

  /** A replica that no longer leads releases its index too. */
  private void scheduleRelease(IndexId id) {
    scheduler.schedule(
        RELEASE_INTERVAL,
        () ->
            Futures.onCompletion(
                id.replica().readLiveTable(id.tableId(), table -> isOpen(table, id)),
                (isOpen, _) -> {
                  if (Objects.equals(isOpen, true)) {
                    scheduleRelease(id);
                  } else {
                    releaseIndex(id);
                  }
                }));
  }

  private synchronized void releaseIndex(IndexId id) {
    var _ = requireNonNull(indexes.remove(id)).thenAccept(SupportIndex::close);
  }

  private static boolean isOpen(ShardTable table, IndexId id) {
    OperationProgress latest = table.participant().getLatest();
    return latest.getOperation().getOperationId() == id.operationId()
        && latest.getPhase() != OperationProgress.Phase.FINISHED;
  }

  private static void checkOpen(ShardTable table, IndexId id) {
    if (!isOpen(table, id)) {
      throw new FdRepairException(
          ErrorCode.FENCED, "operation " + id.operationId() + " has finished");
    }
  }
}
