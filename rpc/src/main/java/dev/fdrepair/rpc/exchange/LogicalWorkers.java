package dev.fdrepair.rpc.exchange;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.MapMaker;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.env.Futures;
import dev.fdrepair.core.exchange.Exchange;
import dev.fdrepair.core.exchange.Exchange.RoundResult;
import dev.fdrepair.rpc.exchange.LogicalExchange.RoundEntry;
import dev.fdrepair.rpc.proto.RoundTotals;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentMap;
import java.util.concurrent.Future;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs one node's <em>logical workers</em>, whose indexes do not depend on the nodes that host
 * them. Each has a task of its own. The host's task waits until all of them have entered a round,
 * and runs that as a {@link SharedRound} on an exchange of the hosts.
 *
 * <p>When a host is lost, the others replace that exchange and run a {@link Replay}. Their own
 * workers only see a long round. A host whose machine has become slow fails, so that it is replayed
 * too. Any thread may call {@link #excludeNodes}.
 */
final class LogicalWorkers {
  private static final Logger LOGGER = LoggerFactory.getLogger(LogicalWorkers.class);

  /** Within a round, the other hosts' times are unknown, so the machine is tested this often. */
  private static final Duration LONG_STEP_TIME = Duration.ofSeconds(1);

  private final NetworkExchange job;
  private final HostContext host;
  private final Function<Exchange, byte[]> function;
  private final BinaryOperator<byte[]> combiner;
  private final SortedMap<Integer, LogicalExchange> workers = new TreeMap<>();
  private final List<CompletableFuture<?>> tasks = new ArrayList<>();
  private final ConcurrentMap<Object, Object> sharedObjects = new MapMaker().weakValues().makeMap();
  private final HostPace pace = new HostPace();
  private volatile @Nullable NetworkExchange hosts;

  /** Only the host's task writes it. */
  private volatile long requestWaitNanos;

  /** Whether any host had dropped a log in the last round. */
  private boolean hasDroppedLog;

  LogicalWorkers(
      NetworkExchange job,
      WorkerPlan plan,
      Function<Exchange, byte[]> function,
      BinaryOperator<byte[]> combiner) {
    this.job = job;
    hasDroppedLog = plan.logLimits().maxHeapBytes() == 0;
    this.function = function;
    this.combiner = combiner;
    var locations = new WorkerLocations(Lists.transform(plan.nodesByWorker(), List::getFirst));
    host = job.createHostContext(plan, locations, this::pingNode);
  }

  /** See {@link NetworkExchange#runLogicalWorkers}. */
  byte[] runWorkers() {
    try {
      startWorkers();
      return runRounds();
    } catch (RuntimeException | Error failure) {
      job.abort(FdRepairException.from(failure));
      host.scheduler()
          .await(
              CompletableFuture.allOf(tasks.toArray(CompletableFuture<?>[]::new))
                  .handle((_, _) -> true));
      for (CompletableFuture<?> task : tasks) {
        // Damaged data, which a worker finds only at its end, can have made another one fail.
        if (task.state() == Future.State.FAILED
            && FdRepairException.from(task.exceptionNow()).getCode() == ErrorCode.CORRUPT_DATA) {
          host.scheduler().await(task);
        }
      }
      throw failure;
    } finally {
      // Timers keep the exchange reachable, and no account covers the logs.
      workers.clear();
    }
  }

  /** Continues without {@code nodes}, which may include those of earlier calls. */
  void excludeNodes(Collection<Integer> nodes) {
    host.locations().addLostNodes(nodes);
    abortIfLost(hosts);
  }

  /** Returns the time between the rounds in which even the busiest worker has waited. */
  long getRequestWaitNanos() {
    return requestWaitNanos;
  }

  int countLostNodes() {
    return host.locations().countLostNodes();
  }

  private void abortIfLost(@Nullable NetworkExchange exchange) {
    if (exchange != null && hasLostNode(exchange)) {
      exchange.abort(new FdRepairException(ErrorCode.UNAVAILABLE, "the job has lost a node"));
    }
  }

  private boolean hasLostNode(NetworkExchange exchange) {
    return exchange.listNodes().stream().anyMatch(host.locations()::isLost);
  }

  private void pingNode(int node) {
    NetworkExchange exchange = hosts;
    if (exchange != null) {
      exchange.pingNode(node);
    }
  }

  private byte[] runRounds() {
    List<Integer> nodes = host.locations().listNodes();
    for (boolean needsReplay = false; ; needsReplay = true) {
      NetworkExchange exchange = job.openSubset(nodes, host.plan().speedsByNode());
      hosts = exchange;
      abortIfLost(exchange);
      try {
        WorkerPlacement placement = needsReplay ? replayWorkers(exchange) : getPlacement(nodes);
        while (true) {
          Optional<byte[]> result = runRound(exchange, placement);
          if (result.isPresent()) {
            return result.get();
          }
        }
      } catch (FdRepairException failure) {
        job.throwIfCancelled();
        if (!hasLostNode(exchange) || host.locations().isLost(host.localNode())) {
          throw failure;
        }
        nodes = nodes.stream().filter(node -> !host.locations().isLost(node)).toList();
      }
    }
  }

  private WorkerPlacement replayWorkers(NetworkExchange exchange) {
    long startNanos = host.scheduler().getNanoTime();
    var replay = new Replay(exchange, host, workers.values());
    int oldWorkerCount = workers.size();
    host.locations().moveWorkers(replay.getNodesByWorker());
    startWorkers();
    WorkerPlacement placement = getPlacement(exchange.listNodes());
    replay.repeatRounds(placement, List.copyOf(workers.values()));
    if (workers.size() > oldWorkerCount) {
      LOGGER.info(
          "Replayed {} rounds of {} lost workers in {} ms",
          replay.getRoundCount(),
          workers.size() - oldWorkerCount,
          (host.scheduler().getNanoTime() - startNanos) / 1_000_000);
    }
    return placement;
  }

  private WorkerPlacement getPlacement(List<Integer> nodes) {
    return new WorkerPlacement(
        IntStream.range(0, host.plan().getWorkerCount())
            .mapToObj(worker -> Collections.binarySearch(nodes, host.locations().getNode(worker)))
            .toList(),
        nodes.size());
  }

  /** Starts the workers of this node that do not run yet. */
  private void startWorkers() {
    for (int worker = 0; worker < host.plan().getWorkerCount(); worker++) {
      if (host.locations().getNode(worker) == host.localNode() && !workers.containsKey(worker)) {
        var exchange = new LogicalExchange(host, worker, sharedObjects);
        workers.put(worker, exchange);
        host.trace().setWorkerCount(workers.size());
        CompletableFuture<?> task =
            host.scheduler()
                .startBackgroundTask("logical-worker", () -> function.apply(exchange))
                .thenAccept(result -> exchange.enterLastRound(result, combiner));
        tasks.add(task);
        Futures.onCompletion(
            task,
            (_, failure) -> {
              if (failure != null) {
                job.abort(failure);
              }
            });
      }
    }
  }

  /** Returns the combined results after the last round. */
  private Optional<byte[]> runRound(NetworkExchange exchange, WorkerPlacement placement) {
    List<LogicalExchange> localWorkers = List.copyOf(workers.values());
    long startNanos = host.scheduler().getNanoTime();
    List<RoundEntry> entries = awaitEntries(exchange, localWorkers);
    boolean isLast = entries.getFirst().isLast();
    if (entries.stream().anyMatch(entry -> entry.isLast() != isLast)) {
      throw new IllegalStateException("a logical worker has ended while another runs a round");
    }
    long busyNanos = entries.stream().mapToLong(RoundEntry::busyNanos).max().orElseThrow();
    long stepNanos = host.scheduler().getNanoTime() - startNanos;
    requestWaitNanos = getRequestWaitNanos() + Math.max(0, stepNanos - busyNanos);
    RoundTotals totals =
        RoundTotals.newBuilder()
            .setDigest(entries.stream().mapToLong(RoundEntry::digest).sum())
            .setBusyNanos(busyNanos)
            .setDroppedLogCount(
                Iterables.size(
                    Iterables.filter(localWorkers, worker -> worker.getLog().isDropped())))
            .build();
    SharedRound.Result result =
        new SharedRound(exchange, placement, Lists.transform(entries, RoundEntry::input))
            .runRound(totals);
    pace.recordRound(totals, result.totals(), placement.getHostCount());
    if (isLast) {
      return Optional.of(result.reduced());
    }
    for (int index = 0; index < localWorkers.size(); index++) {
      localWorkers
          .get(index)
          .completeRound(
              new RoundResult(result.incoming()[index], result.reduced()),
              result.totals().getDigest());
    }
    hasDroppedLog = result.totals().getDroppedLogCount() > 0;
    if (pace.pollDelay()) {
      leaveIfSlow(exchange);
    }
    return Optional.empty();
  }

  private List<RoundEntry> awaitEntries(
      NetworkExchange exchange, List<LogicalExchange> localWorkers) {
    CompletableFuture<List<RoundEntry>> entries =
        Futures.collectResults(localWorkers.stream().map(LogicalExchange::getEntry).toList());
    while (true) {
      CompletableFuture<Boolean> isEntered =
          host.scheduler()
              .withTimeout(entries, LONG_STEP_TIME, "the step")
              .handle((_, failure) -> failure == null);
      if (exchange.awaitLocalStep(isEntered)) {
        return entries.resultNow();
      }
      leaveIfSlow(exchange);
    }
  }

  /**
   * More work, such as a large group, also causes a delay, but would do so on any node. Every
   * replay stops all hosts, so none leaves after a loss, which can also occur during the test.
   */
  private void leaveIfSlow(NetworkExchange exchange) {
    if (!hasDroppedLog
        && countLostNodes() == 0
        && canReplayElsewhere(exchange.listNodes())
        && host.plan().slowdownTest().getAsBoolean()
        && countLostNodes() == 0) {
      LOGGER.info("This node leaves its job, because its machine has become slow");
      job.abort(new SlowHostException(host.localNode()));
    }
  }

  private boolean canReplayElsewhere(List<Integer> nodes) {
    return workers.keySet().stream()
        .allMatch(worker ->
            host.plan().nodesByWorker().get(worker).stream()
                .anyMatch(node -> node != host.localNode() && nodes.contains(node)));
  }
}
