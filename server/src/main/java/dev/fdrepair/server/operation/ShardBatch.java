package dev.fdrepair.server.operation;

import com.google.common.collect.Lists;
import dev.fdrepair.client.controller.NodeLossDetector;
import dev.fdrepair.client.controller.ShardMap;
import dev.fdrepair.core.env.Futures;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.rpc.Transport;
import dev.fdrepair.server.controller.Cancellation;
import dev.fdrepair.server.operation.proto.StepRequest;
import dev.fdrepair.server.shard.proto.OperationCounts;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The shards whose preferred leaders are about √n consecutive nodes. The coordinator sends a step
 * to one of those nodes, the delegate, so no node makes more than a few times √n calls per step.
 * After a failure the delegate is a node on another host. Thread-safe.
 */
final class ShardBatch {
  private static final Logger LOGGER = LoggerFactory.getLogger(ShardBatch.class);

  /** Up to this many nodes, the coordinator is the only delegate. */
  private static final int MIN_NODES_PER_BATCH = 16;

  private static final Duration RETRY_DELAY = Duration.ofMillis(20);

  /** The timeout doubles after each slow failure, so that all shards can finish within one call. */
  private static final Duration MAX_TIMEOUT = Duration.ofHours(1);

  /** Load delays all delegates at once, so the coordinator does not take their calls sooner. */
  private static final int MAX_DELEGATE_FAILURES = 4;

  private final Scheduler scheduler;
  private final Transport transport;
  private final NodeLossDetector lossDetector;
  private final int coordinator;

  /** Empty if the coordinator serves the batch. */
  private final List<Integer> delegates;

  private final List<Integer> shards;
  private volatile int delegateIndex;

  private ShardBatch(
      Scheduler scheduler,
      Transport transport,
      NodeLossDetector lossDetector,
      int coordinator,
      List<Integer> delegates,
      List<Integer> shards) {
    this.scheduler = scheduler;
    this.transport = transport;
    this.lossDetector = lossDetector;
    this.coordinator = coordinator;
    this.delegates = delegates;
    this.shards = shards;
  }

  /** Returns the batches of a coordinator on node {@code nodeId}, which serves its own batch. */
  static List<ShardBatch> partitionShards(
      Scheduler scheduler,
      Transport transport,
      NodeLossDetector lossDetector,
      ShardMap shardMap,
      int shardCount,
      int nodeId) {
    int batchSize = Math.max(MIN_NODES_PER_BATCH, (int) Math.sqrt(shardMap.getNodeCount()));
    Map<Integer, List<Integer>> shardsByLeader =
        IntStream.range(0, shardCount)
            .boxed()
            .collect(
                Collectors.groupingBy(
                    shard -> shardMap.getReplicas(shard).getFirst(),
                    TreeMap::new,
                    Collectors.toList()));
    List<ShardBatch> batches = new ArrayList<>();
    for (List<Integer> nodes : Lists.partition(List.copyOf(shardsByLeader.keySet()), batchSize)) {
      List<Integer> shards =
          nodes.stream()
              .flatMap(node -> shardsByLeader.getOrDefault(node, List.of()).stream())
              .toList();
      List<Integer> delegates =
          nodes.contains(nodeId) || shardsByLeader.size() <= batchSize
              ? List.of()
              : selectDelegates(shardMap, nodes).toList();
      batches.add(new ShardBatch(scheduler, transport, lossDetector, nodeId, delegates, shards));
    }
    return batches;
  }

  /** The nodes of one host fail together, and each failed delegate delays the step. */
  private static Stream<Integer> selectDelegates(ShardMap shardMap, List<Integer> nodes) {
    String firstHost = shardMap.getAddress(nodes.getFirst()).host();
    return Stream.concat(
        Stream.of(nodes.getFirst()),
        nodes.reversed().stream()
            .filter(node -> !shardMap.getAddress(node).host().equals(firstHost))
            .limit(1));
  }

  /** Runs {@code step} on this batch's shards, and repeats retryable failures until cancelled. */
  CompletableFuture<OperationCounts> runStep(StepRequest step, Cancellation cancellation) {
    var result = new CompletableFuture<OperationCounts>();
    callDelegate(
        step.toBuilder().addAllShards(shards).build(), /* failureCount= */ 0, cancellation, result);
    return result;
  }

  private void callDelegate(
      StepRequest request,
      int failureCount,
      Cancellation cancellation,
      CompletableFuture<OperationCounts> result) {
    int index = delegateIndex;
    long startNanos = scheduler.getNanoTime();
    Duration timeout = Duration.ofMillis(request.getTimeoutMillis());
    // All nodes of a batch may be lost or removed. A step's first call checks that again.
    boolean isCoordinator =
        delegates.isEmpty()
            || failureCount % (MAX_DELEGATE_FAILURES + 1) == MAX_DELEGATE_FAILURES
            || (failureCount > 0 && delegates.stream().allMatch(lossDetector::isLost));
    int delegate = isCoordinator ? coordinator : delegates.get(index);
    CompletableFuture<OperationCounts> call =
        transport.call(delegate, DelegateService.RUN_STEP, request, timeout);
    Futures.onCompletion(
        isCoordinator ? call : lossDetector.failOnLoss(delegate, call.copy()),
        (counts, failure) -> {
          if (failure == null) {
            result.complete(counts);
          } else if (failure.getCode().isRetryable() && !cancellation.isCancelled()) {
            if (!isCoordinator) {
              delegateIndex = (index + 1) % delegates.size();
            }
            boolean wasSlow = scheduler.getNanoTime() - startNanos >= timeout.toNanos() / 2;
            if (wasSlow) {
              LOGGER.info(
                  "The step of delegate {} is repeated: {}", delegate, failure.getMessage());
            }
            StepRequest nextRequest = wasSlow ? extendTimeout(request) : request;
            scheduler.schedule(
                RETRY_DELAY,
                () -> callDelegate(nextRequest, failureCount + 1, cancellation, result));
          } else {
            result.completeExceptionally(failure);
          }
        });
  }

  private static StepRequest extendTimeout(StepRequest request) {
    long timeoutMillis = Math.min(2 * request.getTimeoutMillis(), MAX_TIMEOUT.toMillis());
    return request.toBuilder().setTimeoutMillis(timeoutMillis).build();
  }
}
