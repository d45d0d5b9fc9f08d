package dev.fdrepair.client.load;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import dev.fdrepair.client.controller.ControllerClient;
import dev.fdrepair.client.load.proto.AttemptId;
import dev.fdrepair.client.load.proto.BadRow;
import dev.fdrepair.client.load.proto.DuplicateKey;
import dev.fdrepair.client.load.proto.FinishShardRequest;
import dev.fdrepair.client.load.proto.FinishShardResponse;
import dev.fdrepair.client.load.proto.LoadCounts;
import dev.fdrepair.client.load.proto.LoadPlan;
import dev.fdrepair.client.load.proto.OpenShardRequest;
import dev.fdrepair.client.load.proto.OpenShardResponse;
import dev.fdrepair.client.load.proto.RecountRequest;
import dev.fdrepair.client.load.proto.RecountResponse;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntFunction;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the attempts of one load until every shard has staged its rows. One task owns it. */
final class ShardStager {
  private static final Logger LOGGER = LoggerFactory.getLogger(ShardStager.class);
  private static final int MAX_ATTEMPTS = 8;

  /** A shard counts this many rows in about a second, for which the loads of a group wait. */
  private static final int MAX_SHARED_ROW_COUNT = 1 << 19;

  private static final Duration OPEN_TIMEOUT = Duration.ofSeconds(60);

  private final NodeCalls calls;
  private final ControllerClient controller;
  private final LoadInput input;
  private final InputLayout layout;
  private final LongConsumer progressListener;
  private final AtomicLong readRowCount = new AtomicLong();
  private final Map<Integer, FinishShardResponse> stagedShards = new TreeMap<>();
  private final List<Staging> stagings = new ArrayList<>();
  private volatile @Nullable FdRepairException lastFailure;

  private List<BadRow> badRows = List.of();
  private int attemptCount;

  /** The shards that {@link #uploadRows} has left ready for staging. */
  private final Map<Integer, Upload> uploads = new TreeMap<>();

  private LoadPlan uploadedPlan = LoadPlan.getDefaultInstance();

  private record Upload(int nodeId, long rowCount, boolean dependsOnStoredRows) {}

  private record Staging(int nodeId, AttemptId attemptId, int shard, LoadCounts counts) {}

  /** {@code isExact} is false if the counts of some shard are those of its staging. */
  record Recount(List<LoadCounts> shardCounts, boolean isExact) {}

  ShardStager(
      NodeCalls calls,
      ControllerClient controller,
      LoadInput input,
      InputLayout layout,
      LongConsumer progressListener) {
    this.calls = calls;
    this.controller = controller;
    this.input = input;
    this.layout = layout;
    this.progressListener = progressListener;
  }

  LoadInput getInput() {
    return input;
  }

  InputLayout getLayout() {
    return layout;
  }

  /**
   * Sends the rows without the table's lock, so that other loads and passes go on meanwhile. {@link
   * #stageAllShards} repeats the shards that fail. Returns false, and sends nothing, if a node
   * lacks the memory.
   */
  boolean uploadRows(LoadPlan unlockedPlan) {
    LoadPlan plan = withAttempt(unlockedPlan, ++attemptCount);
    uploadedPlan = plan.toBuilder().clearId().build();
    Map<Integer, OpenShardResponse> opened = openShards(plan);
    if (opened.values().stream().anyMatch(OpenShardResponse::getRequiresLock)) {
      return false;
    }
    Map<Integer, Integer> nodeByShard = getNodeIds(opened);
    loadShards(plan, nodeByShard)
        .forEach((shard, response) -> {
          if (response.hasIsUploaded()) {
            uploads.put(
                shard,
                new Upload(
                    requireNonNull(nodeByShard.get(shard)),
                    response.getRowCount(),
                    response.getDependsOnStoredRows()));
          }
        });
    return true;
  }

  /** Whether the uploaded rows can be staged quickly, and on top of any other loads. */
  boolean canShareCommit() {
    return !uploads.isEmpty()
        && uploads.size() == uploadedPlan.getShardCount()
        && !uploadedPlan.getSettings().getDryRun()
        && uploads.values().stream()
            .allMatch(upload ->
                upload.rowCount() <= MAX_SHARED_ROW_COUNT && !upload.dependsOnStoredRows());
  }

  /** Forgets what an aborted operation has staged, so that the next one reads the input again. */
  void discardStagings() {
    uploads.clear();
    stagedShards.clear();
    stagings.clear();
  }

  /** Returns the final response of each shard. {@code plan} has the operation that is open. */
  Collection<FinishShardResponse> stageAllShards(LoadPlan plan) {
    // The table's columns, settings or shards may have changed before the lock.
    if (plan.toBuilder().clearId().build().equals(uploadedPlan)) {
      stageUploads(withAttempt(plan, attemptCount).getId());
    }
    int shardCount = plan.getShardCount();
    while (stagedShards.size() < shardCount && attemptCount < MAX_ATTEMPTS) {
      LoadPlan attempt = withAttempt(plan, ++attemptCount);
      Map<Integer, Integer> nodeByShard = getNodeIds(openShards(attempt));
      recordStagings(attempt.getId(), nodeByShard, loadShards(attempt, nodeByShard));
    }
    if (stagedShards.size() == shardCount) {
      return stagedShards.values();
    }
    throw new FdRepairException(
        ErrorCode.UNAVAILABLE,
        "the load changed nothing, because it failed %d times: %s"
            .formatted(MAX_ATTEMPTS, requireNonNull(lastFailure).getMessage()),
        lastFailure);
  }

  /** Returns the rows that the staged load omits. */
  List<RejectedRow> listRejectedRows() {
    return badRows.stream().map(layout::toRejectedRow).toList();
  }

  /**
   * Counts the load's effect on the last state of {@code endedVersion}, which includes the writes
   * between the staging and the commit. The load has committed, so this does not throw.
   */
  Recount recountEffect(long endedVersion) {
    List<CompletableFuture<RecountResponse>> responses = new ArrayList<>();
    for (Staging staged : stagings) {
      var request =
          RecountRequest.newBuilder()
              .setId(staged.attemptId)
              .setShard(staged.shard)
              .setTableVersion(endedVersion)
              .build();
      responses.add(
          NodeCalls.pollUntil(
              () ->
                  calls.callNode(
                      staged.nodeId, LoadMethods.RECOUNT, request, LoadMethods.COMPACTION_TIMEOUT),
              RecountResponse::hasCounts));
    }
    List<LoadCounts> counts = new ArrayList<>();
    boolean isExact = true;
    for (int index = 0; index < responses.size(); index++) {
      try {
        counts.add(calls.scheduler().await(responses.get(index)).getCounts());
      } catch (FdRepairException _) {
        counts.add(stagings.get(index).counts);
        isExact = false;
      }
    }
    return new Recount(counts, isExact);
  }

  private static LoadPlan withAttempt(LoadPlan plan, int attempt) {
    return plan.toBuilder().setId(plan.getId().toBuilder().setAttempt(attempt)).build();
  }

  private static Map<Integer, Integer> getNodeIds(Map<Integer, OpenShardResponse> opened) {
    return new TreeMap<>(Maps.transformValues(opened, OpenShardResponse::getNodeId));
  }

  private void stageUploads(AttemptId id) {
    Map<Integer, Integer> nodeByShard = Maps.transformValues(uploads, Upload::nodeId);
    IntFunction<FinishShardRequest.Builder> requestFactory =
        shard ->
            FinishShardRequest.newBuilder()
                .setExpectedRowCount(requireNonNull(uploads.get(shard)).rowCount());
    recordStagings(id, nodeByShard, finishShards(id, nodeByShard, requestFactory));
  }

  private void recordStagings(
      AttemptId id,
      Map<Integer, Integer> nodeByShard,
      Map<Integer, FinishShardResponse> responses) {
    responses.forEach((shard, response) -> {
      if (response.hasStagedRowCount()) {
        stagedShards.put(shard, response);
        stagings.add(
            new Staging(requireNonNull(nodeByShard.get(shard)), id, shard, response.getCounts()));
      }
    });
  }

  private Map<Integer, FinishShardResponse> loadShards(
      LoadPlan plan, Map<Integer, Integer> nodeByShard) {
    readRowCount.set(0);
    LoadInput.SentRows sent = input.sendRows(plan, nodeByShard, this::addProgress);
    badRows = sent.badRows();
    if (badRows.size() > plan.getMaxBadRowCount()) {
      throw new BadRowsException(badRows, plan.getMaxBadRowCount(), layout);
    }
    return finishShards(plan.getId(), nodeByShard, sent.requestFactory());
  }

  private Map<Integer, FinishShardResponse> finishShards(
      AttemptId id,
      Map<Integer, Integer> nodeByShard,
      IntFunction<FinishShardRequest.Builder> requestFactory) {
    List<CompletableFuture<FinishShardResponse>> futures = new ArrayList<>();
    nodeByShard.forEach((shard, nodeId) ->
        futures.add(
            finishShard(nodeId, requestFactory.apply(shard).setId(id).setShard(shard).build())));
    List<FinishShardResponse> responses = calls.awaitAll(futures);
    checkNoDuplicate(responses);
    Iterator<FinishShardResponse> inShardOrder = responses.iterator();
    Map<Integer, FinishShardResponse> responsesByShard = new TreeMap<>();
    nodeByShard.keySet().forEach(shard -> responsesByShard.put(shard, inShardOrder.next()));
    return responsesByShard;
  }

  /** Opens the shards that have not staged, on their leaders. */
  private Map<Integer, OpenShardResponse> openShards(LoadPlan plan) {
    Map<Integer, CompletableFuture<OpenShardResponse>> responses = new TreeMap<>();
    for (int shard = 0; shard < plan.getShardCount(); shard++) {
      if (!stagedShards.containsKey(shard)) {
        var request = OpenShardRequest.newBuilder().setPlan(plan).setShard(shard).build();
        responses.put(
            shard,
            controller
                .getRouter()
                .callLeader(shard, LoadMethods.OPEN_SHARD, request, OPEN_TIMEOUT));
      }
    }
    return new TreeMap<>(Maps.transformValues(responses, calls.scheduler()::await));
  }

  /** Yields a response without an outcome if the next attempt has to repeat the shard. */
  private CompletableFuture<FinishShardResponse> finishShard(
      int nodeId, FinishShardRequest request) {
    var reportedRowCount = new AtomicLong();
    return NodeCalls.pollUntil(
            () ->
                calls.callNode(
                    nodeId, LoadMethods.FINISH_SHARD, request, NodeCalls.SHARD_RETRY_TIMEOUT),
            response -> {
              if (request.hasSource()) {
                addProgress(
                    response.getRowCount() - reportedRowCount.getAndSet(response.getRowCount()));
              }
              return response.getOutcomeCase() != FinishShardResponse.OutcomeCase.OUTCOME_NOT_SET;
            })
        .exceptionally(cause -> {
          FdRepairException failure = NodeCalls.requireRetryable(cause);
          LOGGER.info(
              "Shard {} did not stage its load: {}", request.getShard(), failure.getMessage());
          lastFailure = failure;
          return FinishShardResponse.getDefaultInstance();
        });
  }

  private void checkNoDuplicate(List<FinishShardResponse> responses) {
    Optional<DuplicateKey> earliest =
        responses.stream()
            .filter(FinishShardResponse::hasDuplicate)
            .map(FinishShardResponse::getDuplicate)
            .min(Comparator.comparingLong(DuplicateKey::getSecondSourceTag));
    if (earliest.isPresent()) {
      DuplicateKey duplicate = earliest.get();
      throw new FdRepairException(
          ErrorCode.DUPLICATE_KEY,
          "%s: duplicate key '%s', first seen at %s"
              .formatted(
                  input.describeRow(duplicate.getSecondSourceTag()),
                  String.join(",", duplicate.getKeyList()),
                  input.describeRow(duplicate.getFirstSourceTag())));
    }
  }

  private void addProgress(long rowCount) {
    progressListener.accept(readRowCount.addAndGet(rowCount));
  }
}
