package dev.fdrepair.rpc.exchange;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.MapMaker;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.env.Futures;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentMap;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.BinaryOperator;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The instances of logical workers on one host, each with a task of its own. The failure of a
 * primary fails the job, and that of a standby only ends it. Thread-safe.
 */
final class WorkerInstances {
  private static final Logger LOGGER = LoggerFactory.getLogger(WorkerInstances.class);

  private final HostContext host;
  private final Function<LogicalWorker, byte[]> function;
  private final BinaryOperator<byte[]> combiner;
  private final ConcurrentMap<Object, Object> sharedObjects = new MapMaker().weakValues().makeMap();

  @GuardedBy("this")
  private final SortedMap<Integer, LogicalExchange> instancesByWorker = new TreeMap<>();

  /** That of the latest instance. It starts after the previous one, whose files it uses. */
  @GuardedBy("this")
  private final Map<Integer, CompletableFuture<?>> tasksByWorker = new TreeMap<>();

  @GuardedBy("this")
  private boolean isClosed;

  /** A standby of these would probably fail again. */
  @GuardedBy("this")
  private final Set<Integer> failedWorkers = new HashSet<>();

  WorkerInstances(
      HostContext host, Function<LogicalWorker, byte[]> function, BinaryOperator<byte[]> combiner) {
    this.host = host;
    this.function = function;
    this.combiner = combiner;
  }

  /** Returns the primaries in order. */
  synchronized List<LogicalExchange> listPrimaries() {
    return instancesByWorker.values().stream().filter(LogicalExchange::isPrimary).toList();
  }

  synchronized Optional<LogicalExchange> findStandby() {
    return instancesByWorker.values().stream().filter(worker -> !worker.isPrimary()).findFirst();
  }

  synchronized Optional<LogicalExchange> findInstance(int worker) {
    return Optional.ofNullable(instancesByWorker.get(worker));
  }

  /** Whether this host has no instance of {@code worker}, and none has failed here. */
  synchronized boolean canStartStandby(int worker) {
    return !isClosed && !instancesByWorker.containsKey(worker) && !failedWorkers.contains(worker);
  }

  /** Starts, promotes and ends instances. The host's state must have {@code assignment}. */
  void applyAssignment(WorkerAssignment assignment) {
    List<LogicalExchange> replaced = new ArrayList<>();
    List<LogicalExchange> promoted = new ArrayList<>();
    synchronized (this) {
      for (int worker = 0; worker < host.plan().getWorkerCount() && !isClosed; worker++) {
        int generation = assignment.getGeneration(worker);
        LogicalExchange instance = instancesByWorker.get(worker);
        if (instance != null && instance.isPrimary() && instance.getGeneration() != generation) {
          replaced.add(instancesByWorker.remove(worker));
          instance = null;
        }
        if (assignment.getNode(worker) == host.localNode()
            && (instance == null || !instance.isPrimary())) {
          promoted.add(
              instance != null ? instance : startInstance(worker, generation == 0, () -> true));
          promoted.getLast().promote(generation);
        }
      }
    }
    replaced.forEach(instance -> instance.abort(createEnd("another instance has replaced it")));
    for (LogicalExchange instance :
        assignment.epoch() > 0 ? promoted : List.<LogicalExchange>of()) {
      LOGGER.info(
          "This node takes over worker {} in round {}, having replayed {} rounds",
          instance.getWorkerIndex(),
          assignment.firstRound(),
          instance.getRoundCount());
    }
    host.trace().setWorkerCount(listPrimaries().size());
    host.state().signalChange();
  }

  synchronized void startStandby(int worker, BooleanSupplier permit) {
    if (canStartStandby(worker)) {
      var _ = startInstance(worker, false, permit);
    }
  }

  void stopStandby(LogicalExchange standby, String reason) {
    synchronized (this) {
      if (standby.isPrimary() || !instancesByWorker.remove(standby.getWorkerIndex(), standby)) {
        return;
      }
    }
    LOGGER.info("The standby of worker {} ends: {}", standby.getWorkerIndex(), reason);
    standby.abort(createEnd(reason));
  }

  /** Like {@link #stopStandby}, and starts no further one of its worker. */
  void failStandby(LogicalExchange standby, String reason) {
    synchronized (this) {
      if (!standby.isPrimary() && standby.equals(instancesByWorker.get(standby.getWorkerIndex()))) {
        failedWorkers.add(standby.getWorkerIndex());
      }
    }
    stopStandby(standby, reason);
  }

  /** Makes every instance throw {@code reason}, and starts no further one. */
  void abortAll(FdRepairException reason) {
    List<LogicalExchange> instances;
    synchronized (this) {
      isClosed = true;
      instances = List.copyOf(instancesByWorker.values());
    }
    instances.forEach(instance -> instance.abort(reason));
  }

  /**
   * Follows {@link #abortAll}, and waits for the end of all tasks. Damaged data, which a primary
   * finds only at its end, can have made another worker fail, so that failure is thrown.
   */
  void awaitTasks() {
    Map<Integer, CompletableFuture<?>> tasks;
    synchronized (this) {
      tasks = new TreeMap<>(tasksByWorker);
    }
    host.scheduler()
        .await(
            CompletableFuture.allOf(tasks.values().toArray(CompletableFuture<?>[]::new))
                .handle((_, _) -> true));
    List<LogicalExchange> primaries = listPrimaries();
    synchronized (this) {
      // Timers keep the exchange reachable, and no account covers the logged rounds.
      instancesByWorker.clear();
    }
    for (LogicalExchange primary : primaries) {
      CompletableFuture<?> task = requireNonNull(tasks.get(primary.getWorkerIndex()));
      if (task.state() == Future.State.FAILED
          && FdRepairException.from(task.exceptionNow()).getCode() == ErrorCode.CORRUPT_DATA) {
        host.scheduler().await(task);
      }
    }
  }

  @GuardedBy("this")
  private LogicalExchange startInstance(int worker, boolean isOriginal, BooleanSupplier permit) {
    var instance = new LogicalExchange(host, worker, isOriginal, permit, sharedObjects);
    instancesByWorker.put(worker, instance);
    CompletableFuture<?> task =
        tasksByWorker
            .getOrDefault(worker, CompletableFuture.allOf())
            .handle((_, _) -> true)
            .thenCompose(_ ->
                host.scheduler()
                    .startBackgroundTask(
                        "logical-worker",
                        Executors.callable(
                            () -> instance.enterLastRound(function.apply(instance), combiner))));
    tasksByWorker.put(worker, task);
    Futures.onCompletion(
        task,
        (_, failure) -> {
          // The task can end before this call, which holds the lock.
          if (failure != null) {
            host.scheduler().schedule(Duration.ZERO, () -> handleFailure(instance, failure));
          }
        });
    return instance;
  }

  private void handleFailure(LogicalExchange instance, FdRepairException failure) {
    // Another message could contain cell values.
    failStandby(
        instance,
        failure.getCode() == ErrorCode.UNAVAILABLE
            ? failure.getMessage()
            : failure.getCode().name());
    if (listPrimaries().contains(instance)) {
      host.mailbox().close(failure);
    } else if (failure.getCode() == ErrorCode.INTERNAL) {
      LOGGER.warn("An instance of worker {} failed", instance.getWorkerIndex(), failure);
    }
  }

  private static FdRepairException createEnd(String reason) {
    return new FdRepairException(ErrorCode.ABORTED, "the worker's instance has ended: " + reason);
  }
}
