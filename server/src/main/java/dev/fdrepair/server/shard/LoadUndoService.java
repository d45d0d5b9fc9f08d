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
import dev.fdrepair.core.rules.Condition;
import dev.fdrepair.core.rules.RuleSet;
import dev.fdrepair.rpc.Dispatcher;
import dev.fdrepair.rpc.Method;
import dev.fdrepair.rpc.Role;
import dev.fdrepair.rpc.TrafficClass;
import dev.fdrepair.server.shard.proto.OperationAttempt;
import dev.fdrepair.server.shard.proto.OperationProgress;
import dev.fdrepair.server.shard.proto.StagedFile;
import dev.fdrepair.server.shard.proto.SupportRange;
import dev.fdrepair.server.shard.proto.SupportRangeRequest;
import dev.fdrepair.server.shard.proto.SupportRequest;
import dev.fdrepair.server.shard.proto.SupportResponse;
import dev.fdrepair.server.shard.state.ShardReplica;
import dev.fdrepair.server.shard.state.ShardTable;
import dev.fdrepair.storage.directory.Messages;
import dev.fdrepair.storage.undo.Dependency;
import dev.fdrepair.storage.undo.HashCounts;
import dev.fdrepair.storage.undo.IndependentRowCounter;
import dev.fdrepair.storage.undo.LoadStatus;
import dev.fdrepair.storage.undo.LoadUndoWriter;
import dev.fdrepair.storage.undo.SpreadFinder;
import dev.fdrepair.storage.undo.SupportCounter;
import dev.fdrepair.storage.undo.SupportQueries;
import dev.fdrepair.storage.undo.UndoneLoad;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntFunction;

/**
 * Computes the patches of the undo of a load. Each shard counts its own rows' support, and owns one
 * range of the hashes, whose counts it sums over all shards. So each count and each query crosses
 * the network once. The service keeps both until the undo has ended. Thread-safe.
 */
final class LoadUndoService {
  private static final Method<SupportRequest, SupportResponse> COUNT_SUPPORT =
      Method.of("shard.countSupport", Role.NODE, SupportRequest.parser(), SupportResponse.parser())
          .withTrafficClass(TrafficClass.BULK);

  private static final Method<SupportRangeRequest, SupportRange> READ_RANGE =
      Method.of(
              "shard.readSupportRange",
              Role.NODE,
              SupportRangeRequest.parser(),
              SupportRange.parser())
          .withTrafficClass(TrafficClass.BULK);

  private static final int MAX_PAGE_HASH_COUNT = 1 << 15;

  /** Each shard fetches the doubtful hashes of all shards. */
  private static final int MAX_DOUBTFUL_HASH_COUNT = 1 << 19;

  /** The first query of a shard builds its counts. */
  private static final Duration QUERY_TIMEOUT = Duration.ofMinutes(10);

  private static final Duration RELEASE_INTERVAL = Duration.ofSeconds(5);

  /** Bounds the requests that one shard holds in memory. */
  private static final int MAX_CONCURRENT_QUERIES = 16;

  private final Scheduler scheduler;
  private final IntFunction<ShardReplica> replicas;
  private final ControllerClient controller;
  private final Map<IndexId, CompletableFuture<HashCounts>> indexes = new HashMap<>();

  private enum Scope {
    OWN_ROWS,
    OWNED_HASHES,
    DOUBTFUL_HASHES,
    INDEPENDENT_ROWS
  }

  private final class Queries implements SupportQueries {
    private final OperationAttempt undo;

    Queries(OperationAttempt undo) {
      this.undo = undo;
    }

    @Override
    public long[] countSupport(long[] hashes) {
      return queryOwners(undo, hashes);
    }

    @Override
    public long[] countIndependentRows(long[] hashes) {
      SupportRequest.Builder request =
          SupportRequest.newBuilder()
              .setOperation(undo)
              .setCountsIndependentRows(true)
              .addAllHashes(Longs.asList(hashes));
      List<CompletableFuture<SupportResponse>> responses = new ArrayList<>();
      for (int shard = 0; shard < undo.getShardCount(); shard++) {
        responses.add(
            controller
                .getRouter()
                .callLeader(shard, COUNT_SUPPORT, request.setShard(shard).build(), QUERY_TIMEOUT));
      }
      long[] counts = new long[hashes.length];
      for (CompletableFuture<SupportResponse> future : responses) {
        SupportResponse response = scheduler.await(future);
        Arrays.setAll(counts, index -> counts[index] + response.getCounts(index));
      }
      return counts;
    }

    @Override
    public int getMaxDoubtfulHashCount() {
      return undo.getReview().getLoadUndo().getCountsIndependentRows()
          ? Math.min(MAX_PAGE_HASH_COUNT, MAX_DOUBTFUL_HASH_COUNT / undo.getShardCount())
          : 0;
    }
  }

  private record IndexId(ShardReplica replica, long tableId, long operationId, Scope scope) {}

  LoadUndoService(
      Scheduler scheduler, IntFunction<ShardReplica> replicas, ControllerClient controller) {
    this.scheduler = scheduler;
    this.replicas = replicas;
    this.controller = controller;
  }

  void registerHandlers(Dispatcher dispatcher) {
    dispatcher.register(COUNT_SUPPORT, this::countSupport);
    dispatcher.register(READ_RANGE, this::readRange);
  }

  /** Runs on the shard's Raft executor. The task may run on any thread. */
  Callable<StagedFile.Builder> createTask(ShardTable table, OperationAttempt undo) {
    UndoneLoad load = openLoad(table, undo);
    return () -> {
      LoadUndoWriter.Result result = LoadUndoWriter.writePatch(load, new Queries(undo));
      return UndoTasks.describePatch(result.patch())
          .setLoadUndo(
              LoadUndoCounts.newBuilder()
                  .setRevertedRewrites(result.revertedRewriteCount())
                  .setDeletedRows(result.deletedRowCount())
                  .setRestoredRows(result.restoredRowCount())
                  .setSkippedRows(result.skippedRowCount()));
    };
  }

  /** Returns the load to undo, and all later ones. */
  static List<LoadStatus> listLoads(LoadUndo request, long loadOperationId) {
    // A controller of 0.3.0 lists no loads, so the writes of undone ones would protect their cells.
    if (request.getLoadsCount() == 0 && request.getUndoneLoadIdsCount() > 0) {
      throw new FdRepairException(
          ErrorCode.FAILED_PRECONDITION,
          "a later load has been undone, and the controller's leader runs an earlier release than this shard; repeat the undo once all nodes are upgraded");
    }
    return request.getLoadsCount() == 0
        ? List.of(new LoadStatus(loadOperationId, List.of(), false, Set.of()))
        : request.getLoadsList().stream()
            .map(load ->
                new LoadStatus(
                    load.getOperationId(),
                    load.getUndoIdsList(),
                    load.getIsUndone(),
                    Set.copyOf(load.getUndoneFilesList())))
            .toList();
  }

  private static UndoneLoad openLoad(ShardTable table, OperationAttempt undo) {
    LoadUndo request = undo.getReview().getLoadUndo();
    List<LoadStatus> loads = listLoads(request, undo.getSourceOperationId());
    return new UndoneLoad(
        table.store(),
        new UndoneLoad.Request(
            undo.getOperationId(),
            loads.getFirst(),
            request.hasFileIndex() && !request.getIsLastFile()
                ? OptionalInt.of(request.getFileIndex())
                : OptionalInt.empty(),
            loads.subList(1, loads.size()),
            request.getHasDuplicates(),
            request.getDependenciesList().stream()
                .map(dependency ->
                    new Dependency(
                        dependency.getDeterminantList(),
                        dependency.getDependent(),
                        dependency.getOtherInputsList(),
                        dependency.getPrefersLatest(),
                        dependency.getTrustsList().stream()
                            .map(LoadUndoService::decodeTrust)
                            .toList()))
                .toList()));
  }

  private static RuleSet.Trust decodeTrust(LoadUndo.Trust trust) {
    return new RuleSet.Trust(
        new Condition(trust.getColumn(), Messages.decodeValue(trust.getValue())),
        trust.getWeight());
  }

  /** The ranges divide the upper 32 bits of a signed hash evenly. */
  private static int findOwner(long hash, int shardCount) {
    return (int) ((((hash >> Integer.SIZE) - Integer.MIN_VALUE) * shardCount) >> Integer.SIZE);
  }

  /** For the shard count as {@code owner}, it overflows to the successor of the greatest hash. */
  private static long getFirstHash(int owner, int shardCount) {
    return (Math.ceilDiv((long) owner << Integer.SIZE, shardCount) + Integer.MIN_VALUE)
        << Integer.SIZE;
  }

  private long[] queryOwners(OperationAttempt undo, long[] hashes) {
    Map<Integer, List<Integer>> indexesByOwner = new LinkedHashMap<>();
    for (int index = 0; index < hashes.length; index++) {
      indexesByOwner
          .computeIfAbsent(findOwner(hashes[index], undo.getShardCount()), _ -> new ArrayList<>())
          .add(index);
    }
    // All owners must sum their ranges at the same time, and the requests together are one batch.
    Map<Integer, CompletableFuture<SupportResponse>> responses = new LinkedHashMap<>();
    indexesByOwner.forEach((owner, hashIndexes) ->
        responses.put(
            owner,
            controller
                .getRouter()
                .callLeader(
                    owner,
                    COUNT_SUPPORT,
                    SupportRequest.newBuilder()
                        .setShard(owner)
                        .setOperation(undo)
                        .addAllHashes(Lists.transform(hashIndexes, index -> hashes[index]))
                        .build(),
                    QUERY_TIMEOUT)));
    long[] counts = new long[hashes.length];
    indexesByOwner.forEach((owner, hashIndexes) -> {
      SupportResponse response = scheduler.await(requireNonNull(responses.get(owner)));
      for (int index = 0; index < hashIndexes.size(); index++) {
        counts[hashIndexes.get(index)] = response.getCounts(index);
      }
    });
    return counts;
  }

  private CompletableFuture<SupportResponse> countSupport(SupportRequest request) {
    OperationAttempt undo = request.getOperation();
    return readIndex(
        createId(
            request.getShard(),
            undo,
            request.getCountsIndependentRows() ? Scope.INDEPENDENT_ROWS : Scope.OWNED_HASHES),
        table ->
            request.getCountsIndependentRows()
                ? createIndependentRowTask(table, undo, request.getShard())
                : () -> sumOwnedRange(table, undo, request.getShard()),
        counts ->
            SupportResponse.newBuilder()
                .addAllCounts(Lists.transform(request.getHashesList(), counts::getCount))
                .build());
  }

  private CompletableFuture<SupportRange> readRange(SupportRangeRequest request) {
    return readIndex(
        createId(
            request.getShard(),
            request.getOperation(),
            request.getListsDoubtfulHashes() ? Scope.DOUBTFUL_HASHES : Scope.OWN_ROWS),
        table -> {
          UndoneLoad load = openLoad(table, request.getOperation());
          return () ->
              request.getListsDoubtfulHashes()
                  ? SpreadFinder.listDoubtfulHashes(load, new Queries(request.getOperation()))
                  : SupportCounter.countSupport(load);
        },
        counts -> {
          SupportRange.Builder range = SupportRange.newBuilder();
          long lastHash =
              counts.visitRange(
                  request.getFirstHash(),
                  request.getLastHash(),
                  MAX_PAGE_HASH_COUNT,
                  (hash, count) -> range.addHashes(hash).addCounts(count));
          return range.setLastHash(lastHash).build();
        });
  }

  private Callable<HashCounts> createIndependentRowTask(
      ShardTable table, OperationAttempt undo, int shard) {
    UndoneLoad load = openLoad(table, undo);
    SupportRangeRequest.Builder range =
        SupportRangeRequest.newBuilder()
            .setOperation(undo)
            .setListsDoubtfulHashes(true)
            .setFirstHash(Long.MIN_VALUE)
            .setLastHash(Long.MAX_VALUE);
    return () -> {
      try (HashCounts doubtfulHashes = sumRange(table, range, shard)) {
        return IndependentRowCounter.countRows(load, doubtfulHashes);
      }
    };
  }

  private HashCounts sumOwnedRange(ShardTable table, OperationAttempt undo, int owner) {
    return sumRange(
        table,
        SupportRangeRequest.newBuilder()
            .setOperation(undo)
            .setFirstHash(getFirstHash(owner, undo.getShardCount()))
            .setLastHash(getFirstHash(owner + 1, undo.getShardCount()) - 1),
        owner);
  }

  /** The callers start at different shards, so that all shards count their rows at once. */
  private HashCounts sumRange(ShardTable table, SupportRangeRequest.Builder range, int firstShard) {
    int shardCount = range.getOperation().getShardCount();
    Deque<SupportRangeRequest> pending = new ArrayDeque<>();
    for (int offset = 0; offset < shardCount; offset++) {
      pending.add(range.setShard((firstShard + offset) % shardCount).build());
    }
    var counts = new HashCounts(table.store().getFiles());
    try {
      while (!pending.isEmpty()) {
        Map<SupportRangeRequest, CompletableFuture<SupportRange>> pages = new LinkedHashMap<>();
        while (!pending.isEmpty() && pages.size() < MAX_CONCURRENT_QUERIES) {
          SupportRangeRequest request = pending.remove();
          pages.put(
              request,
              controller
                  .getRouter()
                  .callLeader(request.getShard(), READ_RANGE, request, QUERY_TIMEOUT));
        }
        pages.forEach((request, response) -> {
          SupportRange page = scheduler.await(response);
          for (int index = 0; index < page.getHashesCount(); index++) {
            counts.add(page.getHashes(index), page.getCounts(index));
          }
          if (page.getLastHash() < request.getLastHash()) {
            pending.add(request.toBuilder().setFirstHash(page.getLastHash() + 1).build());
          }
        });
      }
    } catch (RuntimeException failure) {
      counts.close();
      throw failure;
    }
    counts.finish();
    return counts;
  }

  private IndexId createId(int shard, OperationAttempt undo, Scope scope) {
    return new IndexId(replicas.apply(shard), undo.getTableId(), undo.getOperationId(), scope);
  }

  private <T> CompletableFuture<T> readIndex(
      IndexId id,
      Function<ShardTable, Callable<HashCounts>> builder,
      Function<HashCounts, T> reader) {
    return openIndex(id, builder)
        .thenCompose(counts -> readInTask(id, _ -> () -> reader.apply(counts)));
  }

  private static <T> CompletableFuture<T> readInTask(
      IndexId id, Function<ShardTable, Callable<T>> taskFactory) {
    return id.replica()
        .readInTask(
            ShardReplica.selectLiveTable(id.tableId()),
            table -> {
              checkOpen(table, id);
              return taskFactory.apply(table);
            });
  }

  private synchronized CompletableFuture<HashCounts> openIndex(
      IndexId id, Function<ShardTable, Callable<HashCounts>> builder) {
    CompletableFuture<HashCounts> index = indexes.get(id);
    if (index != null && !index.isCompletedExceptionally()) {
      return index;
    }
    if (index == null) {
      scheduleRelease(id);
    }
    index = readInTask(id, builder);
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
    var _ = requireNonNull(indexes.remove(id)).thenAccept(HashCounts::close);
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
