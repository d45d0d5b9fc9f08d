package dev.fdrepair.server.job;

import com.google.protobuf.MessageLite;
import dev.fdrepair.client.admin.proto.NodeStatus;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.env.Environment;
import dev.fdrepair.rpc.ClusterConfig;
import dev.fdrepair.rpc.Transport;
import dev.fdrepair.server.job.proto.StartJobRequest;
import dev.fdrepair.server.job.proto.WorkerOutput;
import dev.fdrepair.server.job.proto.WorkerTraffic;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Runs jobs from the controller's leader. It sends and receives a constant amount of data per
 * worker and poll; rows, keys and counts travel only between the workers. Thread-safe.
 */
public final class JobCoordinator {
  private static final Duration AVAILABILITY_CHECK_INTERVAL = Duration.ofMillis(100);

  /** Grows with the attempt number, so that an overloaded cluster still completes the job. */
  private static final Duration SILENCE_TIMEOUT_PER_ATTEMPT = Duration.ofSeconds(5);

  private static final int MAX_SILENCE_MULTIPLIER = 6;

  private final Environment environment;
  private final Transport transport;
  private final ClusterConfig config;

  public JobCoordinator(Environment environment, Transport transport, ClusterConfig config) {
    this.environment = environment;
    this.transport = transport;
    this.config = config;
  }

  /**
   * Waits until every shard can be read, runs the job once and returns every worker's result. The
   * first failure cancels all workers and is thrown; it is retryable if a node was lost.
   */
  public <P extends MessageLite, R extends MessageLite> JobResult<R> runJob(
      JobType<P, R> type, P parameters, JobAttempt attempt) {
    var request =
        StartJobRequest.newBuilder()
            .setJobId(environment.random().nextLong())
            .setJobType(type.name())
            .setParameters(parameters.toByteString())
            .setNodeCount(config.getNodeCount())
            .setCoordinatorTerm(attempt.leadership().getTerm());
    List<WorkerMonitor> monitors = createMonitors(request, awaitAssignment(attempt), attempt);
    List<WorkerOutput> outputs;
    List<CompletableFuture<WorkerTraffic>> traffic;
    try {
      monitors.forEach(WorkerMonitor::pollWorker);
      outputs =
          attempt.cancellation().awaitAll(monitors.stream().map(WorkerMonitor::getOutput).toList());
    } finally {
      traffic = monitors.stream().map(WorkerMonitor::finishWorker).toList();
    }
    return JobResult.combineOutputs(
        type.resultParser(), outputs, attempt.cancellation().awaitAll(traffic));
  }

  private SortedMap<Integer, List<Integer>> awaitAssignment(JobAttempt attempt) {
    long deadlineNanos =
        environment.scheduler().getNanoTime() + attempt.availability().timeout().toNanos();
    while (true) {
      List<NodeStatus> nodes = attempt.leadership().getLiveness().getStatuses();
      try {
        return ShardAssignment.assignShards(
            config.shardCount(), nodes, attempt.availability().requireAllNodes());
      } catch (FdRepairException unavailable) {
        if (environment.scheduler().getNanoTime() - deadlineNanos > 0) {
          throw unavailable;
        }
        attempt.phaseListener().accept("waiting: " + unavailable.getMessage());
      }
      attempt.cancellation().sleep(AVAILABILITY_CHECK_INTERVAL);
    }
  }

  /** Workers advance in lockstep, so the first one's phase stands for the job's. */
  private List<WorkerMonitor> createMonitors(
      StartJobRequest.Builder request,
      SortedMap<Integer, List<Integer>> shardsByNode,
      JobAttempt attempt) {
    IntStream.range(0, config.getNodeCount())
        .filter(node -> !shardsByNode.containsKey(node))
        .forEach(request::addExcludedNodes);
    var context =
        new WorkerMonitor.Context(
            environment.scheduler(),
            transport,
            attempt.leadership().getLiveness(),
            SILENCE_TIMEOUT_PER_ATTEMPT.multipliedBy(
                Math.min(attempt.number(), MAX_SILENCE_MULTIPLIER)));
    List<WorkerMonitor> monitors = new ArrayList<>();
    shardsByNode.forEach((node, shards) -> {
      Consumer<String> phaseListener = monitors.isEmpty() ? attempt.phaseListener() : _ -> {};
      request.clearShards().addAllShards(shards);
      monitors.add(new WorkerMonitor(context, node, request.build(), phaseListener));
    });
    return monitors;
  }
}
