package dev.fdrepair.server.job;

import com.google.protobuf.Empty;
import dev.fdrepair.core.env.Futures;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.rpc.Method;
import dev.fdrepair.rpc.TrafficClass;
import dev.fdrepair.rpc.Transport;
import dev.fdrepair.rpc.exchange.ConnectionKeepAlive;
import dev.fdrepair.server.job.proto.StartJobRequest;
import dev.fdrepair.server.job.proto.UnreachableHost;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;

/**
 * Probes the machines of an earlier and a later worker, and reports one that does not answer. A
 * kernel answers during any pause of its JVM, so this timeout can be far shorter than the
 * coordinator's, and the cost per node does not grow with the cluster. Thread-safe.
 */
final class NeighborMonitor {
  static final Duration PROBE_INTERVAL = Duration.ofMillis(250);
  private static final int MAX_UNANSWERED_PROBES = 6;
  private static final Duration PROBE_TIMEOUT = PROBE_INTERVAL.multipliedBy(MAX_UNANSWERED_PROBES);
  private static final Method<Empty, Empty> PING =
      ConnectionKeepAlive.PING.withTrafficClass(TrafficClass.INTERACTIVE);

  private final Scheduler scheduler;
  private final Transport transport;
  private final StartJobRequest job;
  private final int localNode;
  private volatile List<Neighbor> neighbors;

  private volatile int coordinatorNode;
  private volatile boolean isStopped;

  private record Neighbor(
      UnreachableHost report,
      AtomicInteger unansweredProbeCount,
      AtomicBoolean hasHostProbeFailed) {}

  NeighborMonitor(Scheduler scheduler, Transport transport, StartJobRequest job, int localNode) {
    this.scheduler = scheduler;
    this.transport = transport;
    coordinatorNode = job.getCoordinatorNode();
    this.job = job;
    this.localNode = localNode;
    neighbors = findNeighbors(Set.of());
  }

  /**
   * Returns a distance between neighbors at which they are on different machines, because a lost
   * machine reports none of its nodes. {@code hosts} has the host of each worker.
   */
  static int chooseDistance(List<String> hosts) {
    int maxRunLength = 1;
    int runLength = 1;
    for (int index = 1; index < hosts.size(); index++) {
      runLength = hosts.get(index).equals(hosts.get(index - 1)) ? runLength + 1 : 1;
      maxRunLength = Math.max(maxRunLength, runLength);
    }
    return maxRunLength;
  }

  /** Probes the next nodes in place of lost ones. */
  void excludeNodes(Set<Integer> lostNodes) {
    neighbors = findNeighbors(lostNodes);
  }

  private List<Neighbor> findNeighbors(Set<Integer> lostNodes) {
    List<Integer> nodes =
        JobMethods.listWorkerNodes(job).stream()
            .filter(node -> node == localNode || !lostNodes.contains(node))
            .toList();
    int workerIndex = nodes.indexOf(localNode);
    var report = UnreachableHost.newBuilder().setJobId(job.getJobId()).setReporterNode(localNode);
    // With fewer than three machines, no node can have neighbors on two others.
    int distance =
        3 * job.getNeighborDistance() > nodes.size() ? 1 : Math.max(1, job.getNeighborDistance());
    return IntStream.of(workerIndex - distance, workerIndex + distance)
        .map(index -> Math.floorMod(index, nodes.size()))
        .filter(index -> index != workerIndex)
        .distinct()
        .mapToObj(index ->
            new Neighbor(
                report.setNode(nodes.get(index)).build(), new AtomicInteger(), new AtomicBoolean()))
        .toList();
  }

  void start() {
    scheduler.schedule(
        PROBE_INTERVAL,
        () -> {
          if (!isStopped) {
            neighbors.forEach(this::probeNeighbor);
            start();
          }
        });
  }

  void stop() {
    isStopped = true;
  }

  void setCoordinatorNode(int nodeId) {
    coordinatorNode = nodeId;
  }

  /**
   * Counts probes instead of time, so that a pause of this node causes no report. An overloaded
   * node may not have read the answers yet, so it needs a probe that has failed.
   */
  private void probeNeighbor(Neighbor neighbor) {
    UnreachableHost report = neighbor.report();
    // Any response will do, so concurrent jobs share their calls.
    if (transport.hasReceivedWithin(report.getNode(), PING.trafficClass(), PROBE_INTERVAL)) {
      neighbor.unansweredProbeCount().set(1);
      neighbor.hasHostProbeFailed().set(false);
      return;
    }
    int unansweredCount = neighbor.unansweredProbeCount().getAndIncrement();
    if (unansweredCount >= MAX_UNANSWERED_PROBES
        && (neighbor.hasHostProbeFailed().get() || !transport.isOverloaded())) {
      transport.send(coordinatorNode, JobMethods.REPORT_UNREACHABLE, report);
    }
    // A call costs both ends less than a new connection, and can use a relay.
    resetCountOnSuccess(
        neighbor,
        transport.call(report.getNode(), PING, Empty.getDefaultInstance(), PROBE_TIMEOUT));
    if (unansweredCount > 1) {
      resetCountOnSuccess(
          neighbor,
          transport
              .probeHost(report.getNode(), PROBE_TIMEOUT)
              .whenComplete((_, failure) -> neighbor.hasHostProbeFailed().set(failure != null)));
    }
  }

  private static void resetCountOnSuccess(Neighbor neighbor, CompletableFuture<?> response) {
    Futures.onCompletion(
        response,
        (_, failure) -> {
          if (failure == null) {
            neighbor.unansweredProbeCount().set(0);
            neighbor.hasHostProbeFailed().set(false);
          }
        });
  }
}
