package dev.fdrepair.rpc.exchange;

import com.google.common.collect.Lists;
import com.google.protobuf.Int64Value;
import dev.fdrepair.core.env.Futures;
import dev.fdrepair.core.memory.MemoryAccount;
import dev.fdrepair.rpc.RetryTimeouts;
import dev.fdrepair.rpc.proto.HostTimes;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Uses the time in which one host waits for slower ones. If a worker that this host can run is
 * late, a standby replays it from the logs. Once that has caught up and the primary is still late,
 * the host asks for a rebalance, which promotes it. Thread-safe.
 */
final class Hedger {
  private static final Logger LOGGER = LoggerFactory.getLogger(Hedger.class);
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(100);

  /** A rebalance interrupts a round on all nodes, so one should move all workers that are ready. */
  private static final Duration MIN_REBALANCE_INTERVAL = Duration.ofMillis(300);

  /** A standby ends if less than one part in this many of the jobs' memory is left. */
  private static final int MEMORY_RESERVE_DIVISOR = 8;

  /** So many further hosts must confirm that a neighbor is late, and not this host early. */
  private static final int SAMPLE_COUNT = 3;

  /** All hosts wait while a promoted standby replays the rest. */
  private static final Duration MAX_REPLAY_BACKLOG = Duration.ofMillis(100);

  /** A host whose cores were busier at the job's start is idle only because it got less work. */
  private static final double MIN_HEDGING_SPEED = 0.75;

  /** Enough for the workers of two nodes. */
  private static final int MIN_STANDBY_LIMIT = 4;

  private final HostContext host;
  private final WorkerInstances instances;
  private final HostPace pace;
  private final Runnable rebalanceRequester;

  /** The workers that this node can run. */
  private final List<Integer> candidates;

  private final Set<Integer> polledNodes = ConcurrentHashMap.newKeySet();
  private final AtomicInteger requestedStandbyCount = new AtomicInteger();
  private volatile boolean isRefused;
  private volatile boolean isRequesting;
  private volatile boolean isStopped;
  private volatile boolean wasIdle;
  private volatile boolean isPrimaryLate;
  private volatile boolean isStandbyReady;
  private volatile long rebalanceNanos;

  Hedger(HostContext host, WorkerInstances instances, HostPace pace, Runnable rebalanceRequester) {
    this.host = host;
    this.instances = instances;
    this.pace = pace;
    this.rebalanceRequester = rebalanceRequester;
    candidates =
        IntStream.range(0, host.plan().getWorkerCount())
            .filter(worker -> host.plan().nodesByWorker().get(worker).contains(host.localNode()))
            .boxed()
            .toList();
    rebalanceNanos = host.scheduler().getNanoTime();
  }

  void start() {
    host.scheduler()
        .schedule(
            CHECK_INTERVAL,
            () -> {
              if (!isStopped) {
                pollPrimaries();
                start();
              }
            });
  }

  void stop(String reason) {
    isStopped = true;
    instances.findStandby().ifPresent(standby -> instances.stopStandby(standby, reason));
  }

  boolean isStandbyReady() {
    return isStandbyReady;
  }

  void recordRebalance() {
    rebalanceNanos = host.scheduler().getNanoTime();
    isStandbyReady = false;
  }

  /**
   * Decides for the whole job, on its last node. Each standby calls all n nodes, so only about √n
   * may start. If more nodes are late, their neighbors are hardly idle.
   */
  boolean admitStandby() {
    int nodeCount = host.state().getAssignment().liveNodes().size();
    return requestedStandbyCount.incrementAndGet()
        <= Math.max(MIN_STANDBY_LIMIT, Math.sqrt(nodeCount));
  }

  /** Returns this host's times, for the hedgers of others. */
  HostTimes describeTimes() {
    List<LogicalExchange> primaries = instances.listPrimaries();
    return HostTimes.newBuilder()
        .addAllBusyNanos(pace.listBusyNanos(getOpenBusyNanos(primaries)))
        .setIsHedging(isPrimaryLate && instances.findStandby().isPresent())
        .setHasEnteredRound(primaries.stream().allMatch(LogicalExchange::hasEnteredRound))
        .build();
  }

  private long getOpenBusyNanos(List<LogicalExchange> primaries) {
    return primaries.stream()
        .filter(primary -> primary.getRoundCount() >= host.state().getNextRound())
        .mapToLong(LogicalExchange::getBusyNanos)
        .max()
        .orElse(0);
  }

  private boolean isIdle() {
    return instances.listPrimaries().stream().noneMatch(LogicalExchange::isComputing);
  }

  private void pollPrimaries() {
    boolean isIdle = isIdle();
    boolean hasWaited = wasIdle && isIdle;
    wasIdle = isIdle;
    Optional<LogicalExchange> standby = instances.findStandby();
    MemoryAccount memory = host.mailbox().getMemory();
    if (instances.listPrimaries().isEmpty()) {
      standby.ifPresent(worker -> instances.stopStandby(worker, "a spare follows no round"));
      return;
    }
    if (memory.getAvailableBytes() < memory.getLimitBytes() / MEMORY_RESERVE_DIVISOR) {
      standby.ifPresent(worker -> instances.failStandby(worker, "the primaries need its memory"));
      return;
    }
    WorkerAssignment assignment = host.state().getAssignment();
    standby.ifPresent(worker -> pollNode(assignment, worker.getWorkerIndex()));
    if (hasWaited
        && !isRefused
        && host.plan().speedsByNode().applyAsDouble(host.localNode()) >= MIN_HEDGING_SPEED
        && !memory.isPoolNearlyFull()
        && (standby.isEmpty() || !isPrimaryLate)) {
      candidates.stream()
          .filter(
              worker -> instances.canStartStandby(worker) && isFirstAlternative(assignment, worker))
          .forEach(worker -> pollNode(assignment, worker));
    }
    host.state().signalChange();
  }

  /** Only one node hedges a worker. */
  private boolean isFirstAlternative(WorkerAssignment assignment, int worker) {
    return host.plan().nodesByWorker().get(worker).stream()
        .filter(
            node -> node != assignment.getNode(worker) && assignment.nodesByWorker().contains(node))
        .limit(1)
        .anyMatch(node -> node == host.localNode());
  }

  private void pollNode(WorkerAssignment assignment, int worker) {
    int node = assignment.getNode(worker);
    if (!polledNodes.add(node)) {
      return;
    }
    Futures.onCompletion(
        getTimes(node)
            .thenCompose(times ->
                (instances.canStartStandby(worker) && isLate(worker, times, List.of())
                        ? sampleTimes(assignment, node)
                        : CompletableFuture.completedFuture(List.<HostTimes>of()))
                    .thenAccept(samples -> {
                      if (host.state().getAssignment().epoch() == assignment.epoch()) {
                        compareTimes(worker, node, times, isLate(worker, times, samples));
                      }
                    })),
        // The next check repeats a call that has failed.
        (_, _) -> polledNodes.remove(node));
  }

  private CompletableFuture<HostTimes> getTimes(int node) {
    return host.transport()
        .call(
            node,
            ExchangeService.GET_TIMES,
            Int64Value.of(host.exchangeId()),
            RetryTimeouts.FIRST_TIMEOUT);
  }

  /** Adjacent nodes are often slow together, so the samples are spread over the cluster. */
  private CompletableFuture<List<HostTimes>> sampleTimes(
      WorkerAssignment assignment, int lateNode) {
    List<Integer> nodes = new ArrayList<>(assignment.listHostNodes());
    nodes.removeAll(List.of(lateNode, host.localNode()));
    Collections.rotate(nodes, -host.localNode());
    int count = Math.min(SAMPLE_COUNT, nodes.size());
    return Futures.collectResults(
        IntStream.range(0, count)
            .mapToObj(index -> getTimes(nodes.get((2 * index + 1) * nodes.size() / (2 * count))))
            .toList());
  }

  private boolean isLate(int worker, HostTimes times, List<HostTimes> samples) {
    List<LogicalExchange> primaries = instances.listPrimaries();
    boolean isStarting = instances.findInstance(worker).isEmpty();
    return !primaries.isEmpty()
        && !(isStarting && times.getIsHedging())
        && pace.isLate(
            times.getBusyNanosList(),
            getOpenBusyNanos(primaries),
            primaries.size(),
            Lists.transform(samples, HostTimes::getBusyNanosList),
            isStarting && !hasLostWorker(worker) ? HostPace.START_GAIN : HostPace.MOVE_GAIN);
  }

  /** Whether a standby has replaced another worker of the node, which proves that it is slow. */
  private boolean hasLostWorker(int worker) {
    WorkerAssignment assignment = host.state().getAssignment();
    int node = assignment.getNode(worker);
    return IntStream.range(0, host.plan().getWorkerCount())
        .anyMatch(other ->
            host.plan().getInitialNode(other) == node && assignment.getNode(other) != node);
  }

  private synchronized void compareTimes(int worker, int node, HostTimes times, boolean isLate) {
    if (isStopped) {
      return;
    }
    Optional<LogicalExchange> standby = instances.findStandby();
    if (standby.isPresent() && standby.get().getWorkerIndex() == worker) {
      isPrimaryLate = isLate;
      isStandbyReady = isLate && hasCaughtUp(standby.get(), times);
      host.state().signalChange();
      if (isStandbyReady
          && !times.getHasEnteredRound()
          && host.scheduler().getNanoTime() - rebalanceNanos >= MIN_REBALANCE_INTERVAL.toNanos()) {
        rebalanceRequester.run();
      }
    } else if (isLate
        && instances.canStartStandby(worker)
        && (standby.isEmpty() || !isPrimaryLate)) {
      requestStandby(worker, node);
    }
  }

  private void requestStandby(int worker, int node) {
    if (isRefused || isRequesting) {
      return;
    }
    isRequesting = true;
    Futures.onCompletion(
        host.transport()
            .call(
                host.state().getAssignment().liveNodes().getLast(),
                ExchangeService.ADMIT_STANDBY,
                Int64Value.of(host.exchangeId()),
                RetryTimeouts.FIRST_TIMEOUT),
        (isAdmitted, failure) -> {
          if (failure == null && isAdmitted.getValue()) {
            startStandby(worker, node);
          }
          isRefused = failure == null && !isAdmitted.getValue();
          isRequesting = false;
        });
  }

  private synchronized void startStandby(int worker, int node) {
    if (!isStopped) {
      instances
          .findStandby()
          .ifPresent(other -> instances.stopStandby(other, "its primary is no longer late"));
      LOGGER.info("Node {} is late, so a standby replays its worker {}", node, worker);
      isPrimaryLate = true;
      isStandbyReady = false;
      instances.startStandby(worker, () -> isPrimaryLate && isIdle());
    }
  }

  private static boolean hasCaughtUp(LogicalExchange standby, HostTimes times) {
    long remainingNanos =
        times.getBusyNanosList().stream()
            .skip(standby.getRoundCount() + 1L)
            .mapToLong(nanos -> nanos)
            .sum();
    return standby.isBlocked() && remainingNanos <= MAX_REPLAY_BACKLOG.toNanos();
  }
}
