package dev.fdrepair.server.job;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import com.google.protobuf.Empty;
import dev.fdrepair.core.env.Futures;
import dev.fdrepair.rpc.FanOut;
import dev.fdrepair.server.job.proto.Incarnation;
import dev.fdrepair.server.job.proto.PollRequest;
import dev.fdrepair.server.job.proto.StartJobRequest;
import dev.fdrepair.server.job.proto.WorkerStatus;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Starts the workers of one job. In a large cluster, {@link JobDelegates} make the calls up to the
 * first poll, which is the only one of a short job. A worker's {@link WorkerMonitor} takes over
 * after that, or after the first call without a response.
 */
final class WorkerLauncher {
  private final JobDelegates delegates;
  private final StartJobRequest sharedRequest;
  private final Map<Integer, List<Integer>> shardsByNode;
  private final List<WorkerMonitor> monitors;
  private final Map<Integer, WorkerMonitor> monitorsByNode;
  private final FanOut directCalls = new FanOut();

  WorkerLauncher(
      JobDelegates delegates,
      StartJobRequest sharedRequest,
      Map<Integer, List<Integer>> shardsByNode,
      List<WorkerMonitor> monitors) {
    this.delegates = delegates;
    this.sharedRequest = sharedRequest;
    this.shardsByNode = shardsByNode;
    this.monitors = monitors;
    monitorsByNode = Maps.uniqueIndex(monitors, WorkerMonitor::getNodeId);
  }

  /** Returns at once. */
  void startWorkers() {
    List<Integer> nodes = monitors.stream().map(WorkerMonitor::getNodeId).toList();
    if (!JobDelegates.areWorthwhile(nodes.size())) {
      nodes.forEach(node -> startDirectly(node, createOwnRequest(node).build()));
      return;
    }
    // The first worker reports the job's progress.
    int firstNode = nodes.getFirst();
    startDirectly(firstNode, createOwnRequest(firstNode).build());
    for (List<Integer> group : JobDelegates.partitionWorkers(nodes)) {
      Futures.logFailure(
          "The start of a group of workers",
          startGroup(group.getLast(), group.stream().filter(node -> node != firstNode).toList()));
    }
  }

  private CompletableFuture<?> startGroup(int delegate, List<Integer> nodes) {
    Empty empty = Empty.getDefaultInstance();
    return delegates
        .callWorkers(
            delegate,
            JobMethods.GET_INCARNATION,
            empty,
            Maps.toMap(nodes, _ -> empty),
            Duration.ZERO)
        .thenCompose(incarnations -> sendStartRequests(delegate, nodes, incarnations));
  }

  private CompletableFuture<?> sendStartRequests(
      int delegate, List<Integer> nodes, Map<Integer, Incarnation> incarnations) {
    Map<Integer, StartJobRequest> requests = new TreeMap<>();
    for (int node : nodes) {
      Incarnation incarnation = incarnations.get(node);
      if (incarnation == null) {
        startDirectly(node, createOwnRequest(node).build());
      } else if (!getMonitor(node).getOutput().isDone()) {
        requests.put(node, createOwnRequest(node).setIncarnation(incarnation.getId()).build());
      }
    }
    return delegates
        .callWorkers(delegate, JobMethods.START, sharedRequest, requests, Duration.ZERO)
        .thenCompose(statuses -> pollWorkers(delegate, requests, statuses));
  }

  private CompletableFuture<?> pollWorkers(
      int delegate, Map<Integer, StartJobRequest> requests, Map<Integer, WorkerStatus> statuses) {
    Map<Integer, PollRequest> polls = new TreeMap<>();
    requests.forEach((node, request) -> {
      WorkerMonitor monitor = getMonitor(node);
      WorkerStatus status = statuses.get(node);
      if (monitor.getOutput().isDone()) {
        // A cancellation does not pass through the delegate, so it may have overtaken the start.
        monitor.repeatCancellation();
      } else if (status == null) {
        startDirectly(node, request);
      } else if (status.hasPhase()) {
        polls.put(node, monitor.createPoll(WorkerMonitor.MAX_HOLD_TIME));
      } else {
        monitor.recordEnd(status);
      }
    });
    return delegates
        .callWorkers(
            delegate,
            JobMethods.POLL,
            PollRequest.getDefaultInstance(),
            polls,
            WorkerMonitor.MAX_HOLD_TIME)
        .thenAccept(
            results -> polls.keySet().forEach(node -> finishPoll(getMonitor(node), results)));
  }

  private void finishPoll(WorkerMonitor monitor, Map<Integer, WorkerStatus> statuses) {
    WorkerStatus status = statuses.get(monitor.getNodeId());
    if (status == null || status.hasPhase()) {
      directCalls.submitCall(monitor::startPolling);
    } else {
      monitor.recordEnd(status);
    }
  }

  private void startDirectly(int node, StartJobRequest ownRequest) {
    directCalls.submitCall(() ->
        getMonitor(node).startWorker(sharedRequest.toBuilder().mergeFrom(ownRequest).build()));
  }

  /** Returns the fields that {@link #sharedRequest} lacks. */
  private StartJobRequest.Builder createOwnRequest(int node) {
    return StartJobRequest.newBuilder().addAllShards(requireNonNull(shardsByNode.get(node)));
  }

  private WorkerMonitor getMonitor(int node) {
    return requireNonNull(monitorsByNode.get(node));
  }
}
