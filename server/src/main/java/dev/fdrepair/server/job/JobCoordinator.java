package dev.fdrepair.server.job;

import com.google.protobuf.Empty;
import com.google.protobuf.MessageLite;
import dev.fdrepair.client.admin.proto.NodeStatus;
import dev.fdrepair.client.controller.ShardMap;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.Progress;
import dev.fdrepair.core.env.Futures;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.rpc.Dispatcher;
import dev.fdrepair.rpc.FanOut;
import dev.fdrepair.rpc.Transport;
import dev.fdrepair.server.controller.Cancellation;
import dev.fdrepair.server.controller.NodeLiveness;
import dev.fdrepair.server.job.ShardAssignment.Assignment;
import dev.fdrepair.server.job.proto.FinishRequest;
import dev.fdrepair.server.job.proto.JobId;
import dev.fdrepair.server.job.proto.StartJobRequest;
import dev.fdrepair.server.job.proto.WorkerOutput;
import dev.fdrepair.server.job.proto.WorkerTraffic;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Runs jobs from the controller's leader. It sends and receives a constant amount of data per
 * worker and poll; rows, keys and counts travel only between the workers. Thread-safe.
 */
public final class JobCoordinator {
  private static final Duration AVAILABILITY_CHECK_INTERVAL = Duration.ofMillis(100);

  private static final Duration DESCRIBE_TIMEOUT = Duration.ofSeconds(2);

  /**
   * Nearly every node with a shard has a worker, so a new coordinator asks only this many for the
   * job.
   */
  private static final int MAX_DESCRIBE_CALLS = 16;

  private final Scheduler scheduler;
  private final Transport transport;
  private final Supplier<ShardMap> shardMaps;
  private final int nodeId;
  private final JobDelegates delegates;
  private final JobAdmission admission = new JobAdmission();
  private final FullNodes fullNodes = new FullNodes();
  private final SlowdownJudge slowdownJudge = new SlowdownJudge();
  private final Map<Long, JobMonitor> monitorsByJob = new ConcurrentHashMap<>();

  public JobCoordinator(
      Scheduler scheduler, Transport transport, Supplier<ShardMap> shardMaps, int nodeId) {
    this.scheduler = scheduler;
    this.transport = transport;
    this.shardMaps = shardMaps;
    this.nodeId = nodeId;
    delegates = new JobDelegates(transport);
  }

  public void registerHandlers(Dispatcher dispatcher) {
    delegates.registerHandlers(dispatcher);
    dispatcher.register(
        JobMethods.REPORT_UNREACHABLE,
        report -> {
          Stream.ofNullable(monitorsByJob.get(report.getJobId()))
              .flatMap(job -> job.getMonitors().stream())
              .filter(monitor -> monitor.getNodeId() == report.getNode())
              .forEach(monitor -> monitor.recordUnreachable(report.getReporterNode()));
          return CompletableFuture.completedFuture(Empty.getDefaultInstance());
        });
  }

  /**
   * Waits until every shard can be read, runs the job once and returns every worker's result. The
   * first failure cancels all workers and is thrown, unless they replay the work of a lost node. It
   * is retryable if a node was lost or read a corrupt file.
   */
  public <P extends MessageLite, R extends MessageLite> JobResult<R> runJob(
      JobType<P, R> type, P parameters, JobAttempt attempt) {
    if (type.kind() == JobType.Kind.BACKGROUND) {
      return runWorkers(type, parameters, attempt);
    }
    // A job that waits for a node must not make others wait.
    var _ = awaitAssignment(type, attempt, attempt.number());
    return admission.runJob(attempt, () -> runWorkers(type, parameters, attempt));
  }

  private <P extends MessageLite, R extends MessageLite> JobResult<R> runWorkers(
      JobType<P, R> type, P parameters, JobAttempt attempt) {
    Assignment assignment = awaitAssignment(type, attempt, attempt.number());
    SortedMap<Integer, List<Integer>> shardsByNode = assignment.shardsByNode();
    if (type.kind() != JobType.Kind.LEADER) {
      listFollowerNodes(assignment, attempt).forEach(node -> shardsByNode.put(node, List.of()));
    }
    StartJobRequest sharedRequest =
        createRequest(attempt, shardsByNode.keySet())
            .setJobType(type.name())
            .setBuild(assignment.build())
            .setParameters(parameters.toByteString())
            .build();
    JobMonitor job = createMonitor(type, sharedRequest, attempt);
    new WorkerLauncher(delegates, sharedRequest, shardsByNode, job.getMonitors()).startWorkers();
    return awaitWorkers(type, job, attempt);
  }

  /**
   * Returns the nodes without an assigned shard that may still have a part of the retained index.
   * One whose last heartbeat claims a shard is either lost or has just handed it over, so it must
   * answer a call. So must one that a job has lost, because its heartbeats show only that it can
   * send.
   */
  private List<Integer> listFollowerNodes(Assignment assignment, JobAttempt attempt) {
    NodeLiveness liveness = attempt.leadership().getLiveness();
    List<NodeStatus> nodes =
        ShardAssignment.selectBuild(liveness.getStatuses(), assignment.build());
    List<CompletableFuture<NodeStatus>> statuses =
        fullNodes.removeReplicas(attempt.seriesId(), nodes).stream()
            .filter(node -> !assignment.shardsByNode().containsKey(node.getId()))
            .filter(ShardAssignment::canReadShards)
            .map(node ->
                ShardAssignment.claimsLeadership(node) || liveness.getTimeoutCount(node.getId()) > 0
                    ? liveness.confirmStatus(transport, node.getId())
                    : CompletableFuture.completedFuture(node))
            .toList();
    return ShardAssignment.selectBuild(
            attempt.cancellation().awaitAll(statuses), assignment.build())
        .stream()
        .filter(ShardAssignment::canReadShards)
        .map(NodeStatus::getId)
        .toList();
  }

  /**
   * Like {@link #runJob}, for an attempt that an earlier leader has opened. An attempt without
   * workers fails only once the next one could start, so that a waiting job does not lose an
   * attempt with each change of the leader.
   */
  public <R extends MessageLite> JobResult<R> adoptJob(JobType<?, R> type, JobAttempt attempt) {
    Optional<JobResult<R>> result =
        admission.runJob(
            attempt,
            () ->
                attempt
                    .cancellation()
                    .await(findAnyWorker(attempt.getJobId(), DESCRIBE_TIMEOUT))
                    .map(request -> adoptWorkers(type, request, attempt)));
    if (result.isPresent()) {
      return result.get();
    }
    var _ = awaitAssignment(type, attempt, attempt.number() + 1);
    return admission.runJob(
        attempt,
        () -> {
          throw new FdRepairException(ErrorCode.UNAVAILABLE, "the last attempt has no workers");
        });
  }

  private <R extends MessageLite> JobResult<R> adoptWorkers(
      JobType<?, R> type, StartJobRequest request, JobAttempt attempt) {
    JobMonitor job = createMonitor(type, request, attempt);
    List<WorkerMonitor> monitors = job.getMonitors();
    FanOut.startCalls(monitors.size(), index -> monitors.get(index).startPolling());
    return awaitWorkers(type, job, attempt);
  }

  private StartJobRequest.Builder createRequest(JobAttempt attempt, Set<Integer> workerNodes) {
    ShardMap shardMap = shardMaps.get();
    int nodeIdCount = shardMap.getNextNodeId();
    List<String> hosts =
        workerNodes.stream().sorted().map(node -> shardMap.getAddress(node).host()).toList();
    var request =
        StartJobRequest.newBuilder()
            .setJobId(attempt.getJobId())
            .setSeriesId(attempt.seriesId())
            .setAttempt(attempt.number())
            .setShardCount(attempt.shardCount())
            .setCoordinatorNode(nodeId)
            .setNeighborDistance(NeighborMonitor.chooseDistance(hosts))
            .setNodeCount(nodeIdCount);
    attempt.lockedTableId().ifPresent(request::setLockedTableId);
    IntStream.range(0, nodeIdCount)
        .filter(node -> !workerNodes.contains(node))
        .forEach(request::addExcludedNodes);
    return request;
  }

  private <R extends MessageLite> JobResult<R> awaitWorkers(
      JobType<?, R> type, JobMonitor job, JobAttempt attempt) {
    Cancellation cancellation = attempt.cancellation();
    monitorsByJob.put(attempt.getJobId(), job);
    try {
      cancellation.await(job.getEnd());
      List<WorkerMonitor> monitors = job.getMonitors();
      List<WorkerMonitor> ended =
          monitors.stream()
              .filter(monitor -> monitor.getOutput().state() == Future.State.SUCCESS)
              .toList();
      Map<Integer, WorkerOutput> outputs = new TreeMap<>();
      ended.forEach(monitor -> outputs.put(monitor.getNodeId(), monitor.getOutput().resultNow()));
      Map<Integer, Double> slowdowns =
          slowdownJudge.judgeNodes(
              outputs, shardMaps.get(), monitors.size(), scheduler.getNanoTime());
      monitors.stream()
          .filter(monitor -> !monitor.getOutput().isDone())
          .forEach(monitor -> monitor.cancelWorker(slowdowns.get(monitor.getNodeId())));
      outputs.keySet().forEach(node -> attempt.leadership().getLiveness().setTimeoutCount(node, 0));
      List<WorkerTraffic> traffic = finishWorkers(ended, slowdowns, cancellation);
      return JobResult.combineOutputs(type.resultParser(), List.copyOf(outputs.values()), traffic);
    } catch (FdRepairException failure) {
      job.getEnd().cancel(false);
      List<WorkerMonitor> monitors = job.getMonitors();
      monitors.stream()
          .filter(monitor -> monitor.hasFailedWith(ErrorCode.IO_ERROR))
          .forEach(monitor -> fullNodes.recordFailure(attempt.seriesId(), monitor.getNodeId()));
      // A deposed leader leaves the workers to its successor.
      boolean isDeposed = attempt.leadership().getCancellation().isCancelled();
      if (!isDeposed && !cancellation.isCancelled() && !failure.getCode().isRetryable()) {
        throw stopAndFindCorruption(monitors, cancellation).orElse(failure);
      }
      monitors.forEach(isDeposed ? WorkerMonitor::stopPolling : WorkerMonitor::cancelWorker);
      throw failure;
    } finally {
      monitorsByJob.remove(attempt.getJobId(), job);
    }
  }

  /** Releases the workers of {@code monitors}, which have outputs, and returns their traffic. */
  private List<WorkerTraffic> finishWorkers(
      List<WorkerMonitor> monitors, Map<Integer, Double> slowdowns, Cancellation cancellation) {
    Function<WorkerMonitor, CompletableFuture<WorkerTraffic>> directCall =
        monitor -> monitor.finishWorker(slowdowns.get(monitor.getNodeId()));
    if (!JobDelegates.areWorthwhile(monitors.size())) {
      return cancellation.awaitAll(monitors.stream().map(directCall).toList());
    }
    for (List<WorkerMonitor> group : JobDelegates.partitionWorkers(monitors)) {
      Map<Integer, FinishRequest> requests = new TreeMap<>();
      for (WorkerMonitor monitor : group) {
        int node = monitor.getNodeId();
        requests.put(node, monitor.createFinishRequest(slowdowns.get(node)));
      }
      Futures.logFailure(
          "The release of a group of workers",
          delegates
              .callWorkers(
                  group.getLast().getNodeId(),
                  JobMethods.FINISH,
                  FinishRequest.getDefaultInstance(),
                  requests,
                  Duration.ZERO)
              .thenCompose(responses ->
                  Futures.collectResults(
                      group.stream()
                          .filter(monitor -> !responses.containsKey(monitor.getNodeId()))
                          .map(directCall)
                          .toList())));
    }
    return monitors.stream().map(monitor -> monitor.getOutput().resultNow().getTraffic()).toList();
  }

  /**
   * A worker verifies what it has read only when it ends. Until then a damaged value can make any
   * other worker fail, so no failure is final before all have ended.
   */
  private static Optional<FdRepairException> stopAndFindCorruption(
      List<WorkerMonitor> monitors, Cancellation cancellation) {
    return cancellation
        .awaitAll(monitors.stream().map(WorkerMonitor::stopAndFindCorruption).toList())
        .stream()
        .flatMap(Optional::stream)
        .findFirst();
  }

  private Assignment awaitAssignment(JobType<?, ?> type, JobAttempt attempt, int attemptNumber) {
    // In a first attempt, a shard has just appended the marker, so only a heartbeat can be missing.
    boolean allowsFollowers = type.kind() == JobType.Kind.ANY_REPLICA && attemptNumber > 1;
    long deadlineNanos = scheduler.getNanoTime() + attempt.availability().timeout().toNanos();
    while (true) {
      List<NodeStatus> nodes = attempt.leadership().getLiveness().getStatuses();
      List<NodeStatus> nodesWithSpace = fullNodes.removeReplicas(attempt.seriesId(), nodes);
      if (allowsFollowers && ShardAssignment.coversShards(nodesWithSpace, nodes)) {
        nodes = nodesWithSpace;
      }
      try {
        return ShardAssignment.assignToOneBuild(
            attempt, nodes, allowsFollowers, type.kind() == JobType.Kind.ANY_REPLICA);
      } catch (FdRepairException unavailable) {
        if (scheduler.getNanoTime() - deadlineNanos > 0) {
          throw unavailable;
        }
        attempt.progressListener().accept(new Progress.Waiting(unavailable.getMessage()));
      }
      attempt.cancellation().sleep(AVAILABILITY_CHECK_INTERVAL);
    }
  }

  /** Yields the start request of the first node that still has a worker of the job. */
  private CompletableFuture<Optional<StartJobRequest>> findAnyWorker(long jobId, Duration timeout) {
    JobId job = JobId.newBuilder().setId(jobId).build();
    ShardMap shardMap = shardMaps.get();
    List<CompletableFuture<StartJobRequest>> calls =
        shardMap
            .streamGroups()
            .filter(group -> group != ShardMap.CONTROLLER_GROUP)
            .boxed()
            .flatMap(shard -> shardMap.getReplicas(shard).stream())
            .distinct()
            .limit(MAX_DESCRIBE_CALLS)
            .map(node -> transport.call(node, JobMethods.DESCRIBE, job, timeout))
            .toList();
    return Futures.findFirstResult(calls)
        .thenCompose(request -> {
          // The first calls of a new leader wait for its handshakes with all nodes.
          boolean isLate =
              2 * calls.stream().filter(JobCoordinator::hasTimedOut).count() > calls.size();
          Duration nextTimeout = timeout.multipliedBy(2);
          return request.isEmpty() && isLate && nextTimeout.compareTo(ClusterDelays.MAX_TIMEOUT) < 0
              ? findAnyWorker(jobId, nextTimeout)
              : CompletableFuture.completedFuture(request);
        });
  }

  private static boolean hasTimedOut(CompletableFuture<?> call) {
    return call.state() == Future.State.FAILED
        && FdRepairException.from(call.exceptionNow()).getCode() == ErrorCode.TIMEOUT;
  }

  private JobMonitor createMonitor(
      JobType<?, ?> type, StartJobRequest request, JobAttempt attempt) {
    NodeLiveness liveness = attempt.leadership().getLiveness();
    var delays = new ClusterDelays(scheduler::getNanoTime);
    return new JobMonitor(
        job -> new WorkerMonitor.Context(scheduler, transport, liveness, delays, nodeId, job),
        attempt,
        request,
        type.kind() == JobType.Kind.ANY_REPLICA && !attempt.availability().requireAllNodes());
  }
}
