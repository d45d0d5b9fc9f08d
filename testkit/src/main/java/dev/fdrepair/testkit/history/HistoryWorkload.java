package dev.fdrepair.testkit.history;

import static com.google.common.base.Preconditions.checkState;

import dev.fdrepair.client.FdRepairClient;
import dev.fdrepair.client.table.Table;
import dev.fdrepair.core.env.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.function.Function;

/**
 * Produces a {@link History}: open-loop writes and reads, repeated scans, and a sequence of loads,
 * passes and undos. It uses only the client's scheduler, so it also runs in the simulator.
 *
 * <pre>{@code
 * HistoryWorkload workload = HistoryWorkload.start(client, options, JavaHistoryClient::new);
 * // Inject faults, then remove them all.
 * List<PromiseViolation> violations = HistoryChecker.findViolations(workload.finish());
 * }</pre>
 */
public final class HistoryWorkload {
  private static final Duration MIN_SEND_INTERVAL = Duration.ofMillis(1);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  private static final int MAX_FINAL_SCAN_ATTEMPTS = 5;

  private final Scheduler scheduler;
  private final HistoryRecorder recorder;
  private final OperationDriver driver;
  private final List<CompletableFuture<?>> tasks = new ArrayList<>();
  private volatile boolean isStopping;

  private HistoryWorkload(Scheduler scheduler, HistoryRecorder recorder, OperationDriver driver) {
    this.scheduler = scheduler;
    this.recorder = recorder;
    this.driver = driver;
  }

  /**
   * Creates the table, which needs a healthy cluster, and starts the requests.
   *
   * @param client has the role admin, and runs the operations
   * @param rowClientFactory creates the client of the reads and writes
   */
  public static HistoryWorkload start(
      FdRepairClient client,
      HistoryOptions options,
      Function<Table, HistoryClient> rowClientFactory) {
    Scheduler scheduler = client.getEnvironment().scheduler();
    Table table = OperationDriver.createTable(client, options.table());
    var recorder = new HistoryRecorder(scheduler, options.table(), rowClientFactory.apply(table));
    var random = new SplittableRandom(options.seed());
    var generator = new RequestGenerator(recorder, random.split());
    var driver =
        new OperationDriver(client, table, recorder, random.split(), options.resolvesGroups());
    var workload = new HistoryWorkload(scheduler, recorder, driver);
    workload.startTask("history-requests", () -> workload.sendRequests(generator, options));
    workload.startTask(
        "history-scans", () -> workload.repeatAction(recorder::scanRows, options.operationDelay()));
    workload.startTask(
        "history-operations",
        () -> workload.repeatAction(driver::runOperation, options.operationDelay()));
    return workload;
  }

  /** Returns the current time on the history's clock. */
  public long getElapsedNanos() {
    return recorder.getElapsedNanos();
  }

  public boolean isLoading() {
    return driver.isLoading();
  }

  /** Whether an unexpected error has ended a task. {@link #finish} throws that error. */
  public boolean hasFailed() {
    return tasks.stream().anyMatch(CompletableFuture::isCompletedExceptionally);
  }

  /** Stops sending, awaits every response and scans the table, which needs an available cluster. */
  public History finish() {
    isStopping = true;
    tasks.forEach(scheduler::await);
    while (recorder.hasPendingRequests()) {
      scheduler.sleep(POLL_INTERVAL);
    }
    for (int attempt = 1; !recorder.scanRows(); attempt++) {
      checkState(attempt < MAX_FINAL_SCAN_ATTEMPTS, "the final scan failed %s times", attempt);
    }
    return recorder.buildHistory();
  }

  private void startTask(String name, Runnable task) {
    tasks.add(scheduler.startTask(name, Executors.callable(task)));
  }

  private void repeatAction(Runnable action, Duration delay) {
    while (!isStopping) {
      action.run();
      scheduler.sleep(delay);
    }
  }

  private void sendRequests(RequestGenerator generator, HistoryOptions options) {
    long writePeriodNanos = Duration.ofSeconds(1).toNanos() / options.writesPerSecond();
    long readPeriodNanos = Duration.ofSeconds(1).toNanos() / options.readsPerSecond();
    long nextWriteNanos = getElapsedNanos();
    long nextReadNanos = nextWriteNanos;
    while (!isStopping) {
      long now = getElapsedNanos();
      for (; nextWriteNanos <= now; nextWriteNanos += writePeriodNanos) {
        generator.sendWrite();
      }
      for (; nextReadNanos <= now; nextReadNanos += readPeriodNanos) {
        generator.sendRead();
      }
      scheduler.sleep(
          Duration.ofNanos(
              Math.max(
                  MIN_SEND_INTERVAL.toNanos(), Math.min(nextWriteNanos, nextReadNanos) - now)));
    }
  }
}
