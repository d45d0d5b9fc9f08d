package dev.fdrepair.server.job;

import dev.fdrepair.core.env.Futures;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.rpc.Method;
import dev.fdrepair.rpc.TrafficClass;
import dev.fdrepair.rpc.Transport;
import dev.fdrepair.server.job.proto.JobId;
import dev.fdrepair.server.job.proto.StartJobRequest;
import dev.fdrepair.server.job.proto.UnreachableHost;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;

/**
 * Probes the machines of the previous and the next worker, and reports one that does not answer. A
 * kernel answers during any pause of its JVM, so this timeout can be far shorter than the
 * coordinator's, and the cost per node does not grow with the cluster. Thread-safe.
 */
final class NeighborMonitor {
  static final Duration PROBE_INTERVAL = Duration.ofMillis(250);
  private static final int MAX_UNANSWERED_PROBES = 6;
  private static final Duration PROBE_TIMEOUT = PROBE_INTERVAL.multipliedBy(MAX_UNANSWERED_PROBES);
  private static final Method<JobId, StartJobRequest> PING =
      JobMethods.DESCRIBE.withTrafficClass(TrafficClass.INTERACTIVE);

  private final Scheduler scheduler;
  private final Transport transport;
  private final StartJobRequest job;
  private final int localNode;
  private volatile List<Neighbor> neighbors;

  private volatile int coordinatorNode;
  private volatile boolean isStopped;

  private record Neighbor(UnreachableHost report, AtomicInteger unansweredProbeCount) {}

  NeighborMonitor(Scheduler scheduler, Transport transport, StartJobRequest job, int localNode) {
    this.scheduler = scheduler;
    this.transport = transport;
    coordinatorNode = job.getCoordinatorNode();
    this.job = job;
    this.localNode = localNode;
    neighbors = findNeighbors(Set.of());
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
    return IntStream.of(workerIndex - 1, workerIndex + 1)
        .map(index -> Math.floorMod(index, nodes.size()))
        .filter(index -> index != workerIndex)
        .distinct()
        .mapToObj(
            index -> new Neighbor(report.setNode(nodes.get(index)).build(), new AtomicInteger()))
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

  /** Counts probes instead of time, so that a pause of this node causes no report. */
  private void probeNeighbor(Neighbor neighbor) {
    UnreachableHost report = neighbor.report();
    int unansweredCount = neighbor.unansweredProbeCount().getAndIncrement();
    if (unansweredCount >= MAX_UNANSWERED_PROBES) {
      transport.send(coordinatorNode, JobMethods.REPORT_UNREACHABLE, report);
    }
    resetCountOnSuccess(neighbor, transport.probeHost(report.getNode(), PROBE_TIMEOUT));
    if (unansweredCount > 0) {
      // Unlike a TCP probe, a call can use an open connection or a relay.
      JobId job = JobId.newBuilder().setId(report.getJobId()).build();
      resetCountOnSuccess(neighbor, transport.call(report.getNode(), PING, job, PROBE_TIMEOUT));
    }
  }

  private static void resetCountOnSuccess(Neighbor neighbor, CompletableFuture<?> response) {
    Futures.onCompletion(
        response,
        (_, failure) -> {
          if (failure == null) {
            neighbor.unansweredProbeCount().set(0);
          }
        });
  }
}
