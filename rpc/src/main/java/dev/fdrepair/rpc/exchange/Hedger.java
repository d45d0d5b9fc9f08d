package dev.fdrepair.rpc.exchange;

import com.google.protobuf.Int64Value;
import dev.fdrepair.core.env.Futures;
import dev.fdrepair.core.memory.MemoryAccount;
import dev.fdrepair.rpc.proto.HostTimes;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Uses the time in which one host waits for slower ones. If a worker that this host can run is
 * late, a standby replays it from the logs. Once that has caught up and the primary is still late,
 * the host asks for a rebalance, which promotes it. So a wrong suspicion costs only idle time.
 * Thread-safe.
 */
final class Hedger {
  private static final Logger LOGGER = LoggerFactory.getLogger(Hedger.class);
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(100);

  /** A rebalance interrupts a round on all nodes, so one should move all workers that are ready. */
  private static final Duration MIN_REBALANCE_INTERVAL = Duration.ofMillis(300);

  /** A standby ends if less than one part in this many of the jobs' memory is left. */
  private static final int MEMORY_RESERVE_DIVISOR = 8;

  private final HostContext host;
  private final WorkerInstances instances;
  private final HostPace pace;
  private final Runnable rebalanceRequester;

  /** The workers that this node can run. */
  private final List<Integer> candidates;

  private final Set<Integer> polledNodes = ConcurrentHashMap.newKeySet();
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

  /** Returns this host's times, for the hedgers of others. */
  HostTimes describeTimes() {
    List<LogicalExchange> primaries = instances.listPrimaries();
    return HostTimes.newBuilder()
        .addAllBusyNanos(pace.listBusyNanos(getOpenBusyNanos(primaries)))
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
    if (hasWaited && !memory.isPoolNearlyFull() && (standby.isEmpty() || !isPrimaryLate)) {
      candidates.stream()
          .filter(instances::canStartStandby)
          .forEach(worker -> pollNode(assignment, worker));
    }
    host.state().signalChange();
  }

  private void pollNode(WorkerAssignment assignment, int worker) {
    int node = assignment.getNode(worker);
    if (!polledNodes.add(node)) {
      return;
    }
    Futures.onCompletion(
        host.transport()
            .call(
                node,
                ExchangeService.GET_TIMES,
                Int64Value.of(host.exchangeId()),
                EncodedRequests.CALL_TIMEOUT),
        (times, failure) -> {
          polledNodes.remove(node);
          if (failure == null && host.state().getAssignment().epoch() == assignment.epoch()) {
            compareTimes(worker, node, times);
          }
        });
  }

  private synchronized void compareTimes(int worker, int node, HostTimes times) {
    List<LogicalExchange> primaries = instances.listPrimaries();
    if (isStopped || primaries.isEmpty()) {
      return;
    }
    boolean isLate =
        pace.isLate(times.getBusyNanosList(), getOpenBusyNanos(primaries), primaries.size());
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
      standby.ifPresent(other -> instances.stopStandby(other, "its primary is no longer late"));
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
    return standby.isBlocked() && remainingNanos <= HostPace.MIN_DELAY.toNanos();
  }
}
