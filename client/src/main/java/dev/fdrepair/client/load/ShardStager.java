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
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntFunction;
import java.util.function.LongConsumer;
import java.util.function.ToIntFunction;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the attempts of one load until every shard has staged its rows. One task owns it. */
final class ShardStager {
  private static final Logger LOGGER = LoggerFactory.getLogger(ShardStager.class);
  private static final int MAX_ATTEMPTS = 8;

  /** This many of the attempts can precede the lock. */
  private static final int MAX_UPLOAD_ATTEMPTS = 4;

  /** A load that is excluded more often takes the lock alone, which ends its exclusions. */
  private static final int MAX_EXCLUSION_COUNT = 2;

  /**
   * If so many uploads fill a node's memory, they are small, and a load waits for them to end.
   * Under the lock, such loads would read their inputs one after another.
   */
  private static final int MIN_AWAITED_UPLOAD_COUNT = 4;

  private static final int MAX_MEMORY_WAIT_COUNT = 20;
  private static final int MAX_MEMORY_WAIT_SECONDS = 8;

  /** A load that cannot release its open shards may be what the others wait for. */
  private static final int MAX_HOLDING_WAIT_COUNT = 4;

  /** A shard counts this many rows in about a second, for which the loads of a group wait. */
  private static final int MAX_SHARED_ROW_COUNT = 1 << 19;

  private static final Duration OPEN_TIMEOUT = Duration.ofSeconds(60);

  private final NodeCalls calls;
  private final LeaderCalls leaders;
  private final UploadLease lease;
  private final RandomGenerator random;
  private final ControllerClient controller;
  private final LoadInput input;
  private final InputLayout layout;
  private final LongConsumer progressListener;
  private final AtomicLong readRowCount = new AtomicLong();
  private final Map<Integer, FinishShardResponse> stagedShards = new TreeMap<>();
  private final List<Staging> stagings = new ArrayList<>();
  private volatile @Nullable FdRepairException lastFailure;

  private List<BadRow> badRows = List.of();

  /** It rises with each opening of the shards, so that the nodes can tell the latest one. */
  private int attemptNumber;

  /** The attempts that have read the input since the last exclusion. */
  private int attemptCount;

  private int exclusionCount;
  private boolean hasLeftCommit;

  /** Whether the load has left a commit, because it can only upload its rows under the lock. */
  private boolean needsLock;

  private Duration uploadTime = Duration.ZERO;

  /** The shards that {@link #uploadRows} has left ready for staging. */
  private final Map<Integer, Upload> uploads = new TreeMap<>();

  private LoadPlan unlockedPlan = LoadPlan.getDefaultInstance();

  private record Upload(
      int nodeId, int attemptNumber, long rowCount, boolean dependsOnStoredRows) {}

  private record Staging(int nodeId, AttemptId attemptId, int shard, LoadCounts counts) {}

  /** {@code isExact} is false if the counts of some shard are those of its staging. */
  record Recount(List<LoadCounts> shardCounts, boolean isExact) {}

  ShardStager(
      NodeCalls calls,
      ControllerClient controller,
      LoadInput input,
      InputLayout layout,
      UploadLease lease,
      RandomGenerator random,
      LongConsumer progressListener) {
    this.calls = calls;
    this.leaders = new LeaderCalls(calls, controller.getLossDetector());
    this.lease = lease;
    this.random = random;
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
   * #stageAllShards} repeats the shards that remain, which are all if a node lacks the memory.
   */
  void uploadRows(LoadPlan plan) {
    long startNanos = calls.scheduler().getNanoTime();
    unlockedPlan = plan;
    int maxAttemptCount = resumesUploads() ? MAX_UPLOAD_ATTEMPTS : 1;
    boolean hasMemory = true;
    while (hasMemory && uploads.size() < plan.getShardCount() && attemptCount < maxAttemptCount) {
      hasMemory = uploadMissingShards();
    }
    uploadTime = Duration.ofNanos(calls.scheduler().getNanoTime() - startNanos);
  }

  /** Whether the uploaded rows can be staged quickly, and on top of any other loads. */
  boolean canShareCommit() {
    if (exclusionCount > 0) {
      return exclusionCount <= MAX_EXCLUSION_COUNT && !needsLock;
    }
    return !uploads.isEmpty()
        && uploads.size() == unlockedPlan.getShardCount()
        && !unlockedPlan.getSettings().getDryRun()
        && uploads.values().stream()
            .allMatch(upload ->
                upload.rowCount() <= MAX_SHARED_ROW_COUNT && !upload.dependsOnStoredRows());
  }

  /** Whether {@link #stageAllShards} has failed only because the load had joined others. */
  boolean hasLeftCommit() {
    return hasLeftCommit;
  }

  /**
   * Forgets what an excluded operation has staged. The next one uploads the rows again once it has
   * begun, because the later loads wait until then.
   */
  void restartAfterExclusion() {
    uploads.clear();
    stagedShards.clear();
    stagings.clear();
    attemptCount = 0;
    needsLock |= hasLeftCommit;
    hasLeftCommit = false;
    exclusionCount++;
  }

  /** Returns the final response of each shard. {@code plan} has the operation that is open. */
  Collection<FinishShardResponse> stageAllShards(LoadPlan plan) {
    boolean isMember = plan.getId().getFirstOperationId() != 0;
    // The table's columns, settings or shards may have changed before the lock.
    if (!plan.toBuilder().clearId().build().equals(unlockedPlan.toBuilder().clearId().build())) {
      uploads.clear();
      if (isMember) {
        // The member stays in the commit, because its position decides whose values remain.
        unlockedPlan = plan.toBuilder().setId(unlockedPlan.getId()).build();
      }
    }
    stageUploads(plan.getId());
    int shardCount = plan.getShardCount();
    while (stagedShards.size() < shardCount && attemptCount < MAX_ATTEMPTS) {
      if (isMember) {
        if (!uploadMissingShards()
            || uploads.values().stream().anyMatch(Upload::dependsOnStoredRows)) {
          throw leaveCommit();
        }
        stageUploads(plan.getId());
      } else {
        LoadPlan attempt = withAttempt(plan, ++attemptNumber);
        Map<Integer, Integer> nodeByShard = getNodeIds(openShards(attempt));
        loadShards(attempt, nodeByShard)
            .forEach((shard, response) ->
                recordStaging(
                    attempt.getId(), shard, requireNonNull(nodeByShard.get(shard)), response));
      }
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

  /** Gives the table's other loads the time to join this staged one, which holds the lock. */
  void awaitPendingLoads() {
    // The other loads may not have opened a shard on its new leader yet. Among equals, the shard
    // that was staged last is the likeliest to have kept its leader.
    ToIntFunction<Staging> pendingCounter =
        staged -> requireNonNull(stagedShards.get(staged.shard)).getPendingLoadCount();
    Staging staging = Collections.max(stagings.reversed(), Comparator.comparingInt(pendingCounter));
    var request =
        FinishShardRequest.newBuilder().setId(staging.attemptId).setShard(staging.shard).build();
    CommitDelay.awaitPendingLoads(
        calls.scheduler(),
        uploadTime,
        pendingCounter.applyAsInt(staging),
        () -> calls.scheduler().await(finishShard(staging.nodeId, request)).getPendingLoadCount());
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
                  controller
                      .getLossDetector()
                      .failOnLoss(
                          staged.nodeId,
                          calls.callNode(
                              staged.nodeId,
                              LoadMethods.RECOUNT,
                              request,
                              LoadMethods.COMPACTION_TIMEOUT)),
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

  /**
   * A member never opens a shard under the lock. It would hold that memory until the earlier
   * members have staged, which can be waiting for it.
   */
  private FdRepairException leaveCommit() {
    hasLeftCommit = true;
    return new FdRepairException(ErrorCode.UNAVAILABLE, "the load must upload its rows again");
  }

  private boolean resumesUploads() {
    return controller.getShardMap().getClusterVersion().resumesUploads();
  }

  /** Runs one attempt that needs no lock. Returns false, and sends nothing, if memory is short. */
  private boolean uploadMissingShards() {
    for (int waitCount = 0; ; waitCount++) {
      LoadPlan plan = withAttempt(unlockedPlan, ++attemptNumber);
      Map<Integer, OpenShardResponse> opened = openShards(plan);
      Optional<OpenShardResponse> refusal =
          opened.values().stream()
              .filter(OpenShardResponse::getRequiresLock)
              .min(Comparator.comparingInt(OpenShardResponse::getOtherUploadCount));
      if (refusal.isEmpty()) {
        uploadShards(plan, getNodeIds(opened));
        return true;
      }
      LOGGER.info(
          "Node {} has no memory for an upload beside {} others",
          refusal.get().getNodeId(),
          refusal.get().getOtherUploadCount());
      boolean canRelease = uploads.isEmpty() && stagedShards.isEmpty();
      if (canRelease) {
        lease.discardRows();
      }
      if (refusal.get().getOtherUploadCount() < MIN_AWAITED_UPLOAD_COUNT
          || waitCount == (canRelease ? MAX_MEMORY_WAIT_COUNT : MAX_HOLDING_WAIT_COUNT)) {
        return false;
      }
      // Loads that open their shards at the same time refuse each other, so their delays differ.
      long maxMillis = 1_000L * Math.min(1L << waitCount, MAX_MEMORY_WAIT_SECONDS);
      calls.scheduler().sleep(Duration.ofMillis(random.nextLong(maxMillis)));
    }
  }

  private void uploadShards(LoadPlan plan, Map<Integer, Integer> nodeByShard) {
    loadShards(plan, nodeByShard)
        .forEach((shard, response) -> {
          if (response.hasIsUploaded()) {
            uploads.put(
                shard,
                new Upload(
                    requireNonNull(nodeByShard.get(shard)),
                    plan.getId().getAttempt(),
                    response.getRowCount(),
                    response.getDependsOnStoredRows()));
          }
        });
  }

  private void stageUploads(AttemptId id) {
    Map<Integer, AttemptId> idsByShard =
        Maps.transformValues(
            uploads, upload -> id.toBuilder().setAttempt(upload.attemptNumber()).build());
    Map<Integer, Integer> nodeByShard = Maps.transformValues(uploads, Upload::nodeId);
    finishShards(
            nodeByShard,
            shard ->
                FinishShardRequest.newBuilder()
                    .setId(requireNonNull(idsByShard.get(shard)))
                    .setExpectedRowCount(requireNonNull(uploads.get(shard)).rowCount()))
        .forEach((shard, response) ->
            recordStaging(
                requireNonNull(idsByShard.get(shard)),
                shard,
                requireNonNull(nodeByShard.get(shard)),
                response));
    uploads.clear();
  }

  private void recordStaging(AttemptId id, int shard, int nodeId, FinishShardResponse response) {
    if (response.hasStagedRowCount()) {
      stagedShards.put(shard, response);
      stagings.add(new Staging(nodeId, id, shard, response.getCounts()));
    }
  }

  private Map<Integer, FinishShardResponse> loadShards(
      LoadPlan plan, Map<Integer, Integer> nodeByShard) {
    attemptCount++;
    readRowCount.set(0);
    LoadInput.SentRows sent = input.sendRows(plan, nodeByShard, this::addProgress);
    badRows = sent.badRows();
    if (badRows.size() > plan.getMaxBadRowCount()) {
      throw new BadRowsException(badRows, plan.getMaxBadRowCount(), layout);
    }
    return finishShards(
        nodeByShard, shard -> sent.requestFactory().apply(shard).setId(plan.getId()));
  }

  private Map<Integer, FinishShardResponse> finishShards(
      Map<Integer, Integer> nodeByShard, IntFunction<FinishShardRequest.Builder> requestFactory) {
    SortedMap<Integer, CompletableFuture<FinishShardResponse>> futures = new TreeMap<>();
    // Consecutive calls to one node can share a packet.
    nodeByShard.entrySet().stream()
        .sorted(Map.Entry.comparingByValue())
        .forEach(entry ->
            futures.put(
                entry.getKey(),
                finishShard(
                    entry.getValue(),
                    requestFactory.apply(entry.getKey()).setShard(entry.getKey()).build())));
    List<FinishShardResponse> responses = calls.awaitAll(List.copyOf(futures.values()));
    checkNoDuplicate(responses);
    Iterator<FinishShardResponse> inShardOrder = responses.iterator();
    Map<Integer, FinishShardResponse> responsesByShard = new TreeMap<>();
    futures.keySet().forEach(shard -> responsesByShard.put(shard, inShardOrder.next()));
    return responsesByShard;
  }

  /** Opens the shards that have neither staged nor uploaded, on their leaders. */
  private Map<Integer, OpenShardResponse> openShards(LoadPlan plan) {
    Map<Integer, CompletableFuture<OpenShardResponse>> responses = new TreeMap<>();
    for (int shard = 0; shard < plan.getShardCount(); shard++) {
      if (!stagedShards.containsKey(shard) && !uploads.containsKey(shard)) {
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
            () -> leaders.callNode(nodeId, LoadMethods.FINISH_SHARD, request),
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
      if (duplicate.getIsUnordered()) {
        throw new FdRepairException(
            ErrorCode.INVALID_INPUT,
            ("%s and %s have the key '%s' and differ, but the files' names do not tell which is the later one; start the names"
                    + " with counters such as 0001_ or dates such as 2027-01-31_, or pass --if-newer with a column that orders these rows")
                .formatted(
                    input.describeRow(duplicate.getFirstSourceTag()),
                    input.describeRow(duplicate.getSecondSourceTag()),
                    String.join(",", duplicate.getKeyList())));
      }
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
