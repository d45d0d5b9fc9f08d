package dev.fdrepair.testkit.lifecycle;

import dev.fdrepair.client.FdRepairClient;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.testkit.history.Interval;
import dev.fdrepair.testkit.history.Outcome;
import dev.fdrepair.testkit.lifecycle.LifecycleHistory.Transaction;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.function.IntConsumer;

/** Produces a {@link LifecycleHistory}. It uses only the client's scheduler. */
public final class LifecycleWorkload {
  private static final int WRITER_COUNT = 2;
  private static final Duration TRANSACTION_DELAY = Duration.ofMillis(150);

  private final Scheduler scheduler;
  private final String tableName;
  private final Consumer<List<String>> transactionRunner;
  private final LifecycleHistory history = new LifecycleHistory();
  private final List<CompletableFuture<?>> tasks = new ArrayList<>();
  private volatile boolean isStopping;

  private LifecycleWorkload(
      Scheduler scheduler, String tableName, Consumer<List<String>> transactionRunner) {
    this.scheduler = scheduler;
    this.tableName = tableName;
    this.transactionRunner = transactionRunner;
  }

  /**
   * Starts the requests.
   *
   * @param client has the role admin
   * @param transactionRunner commits SQL statements as one transaction of a pooled session, or
   *     throws FdRepairException
   */
  public static LifecycleWorkload start(
      FdRepairClient client,
      String tableName,
      long seed,
      Consumer<List<String>> transactionRunner) {
    var workload =
        new LifecycleWorkload(client.getEnvironment().scheduler(), tableName, transactionRunner);
    var random = new SplittableRandom(seed);
    workload.startLoop(
        _ -> new GenerationDriver(client, tableName, workload.history, random).runGeneration());
    for (int writer = 0; writer < WRITER_COUNT; writer++) {
      String tokenPrefix = "writer-" + writer + "-";
      workload.startLoop(index -> workload.runTransaction(tokenPrefix + index, index % 3 != 0));
    }
    return workload;
  }

  /** Completes and drops the current table, which needs an available cluster. */
  public LifecycleHistory finish() {
    isStopping = true;
    tasks.forEach(scheduler::await);
    return history;
  }

  private void startLoop(IntConsumer iteration) {
    Runnable loop =
        () -> {
          for (int index = 0; !isStopping; index++) {
            iteration.accept(index);
          }
        };
    tasks.add(scheduler.startTask("lifecycle", Executors.callable(loop)));
  }

  private void runTransaction(String token, boolean isUpsert) {
    long startNanos = scheduler.getNanoTime();
    List<String> statements = LifecycleTable.createTransaction(tableName, token, isUpsert);
    Outcome outcome = Outcome.runChange(() -> transactionRunner.accept(statements));
    history.addTransaction(
        new Transaction(token, new Interval(startNanos, scheduler.getNanoTime()), outcome));
    scheduler.sleep(TRANSACTION_DELAY);
  }
}
