package dev.fdrepair.server.warmup;

import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.env.Environment;
import dev.fdrepair.core.env.Futures;
import dev.fdrepair.core.env.ScratchSpace;
import dev.fdrepair.core.exchange.Exchange;
import dev.fdrepair.core.exchange.InMemoryCluster;
import dev.fdrepair.core.exchange.WeightedExchange;
import dev.fdrepair.core.memory.MemoryPool;
import dev.fdrepair.core.rules.Rule;
import dev.fdrepair.core.table.RowBatch;
import dev.fdrepair.repair.RepairOptions;
import dev.fdrepair.repair.RepairPolicy;
import dev.fdrepair.repair.RepairResult;
import dev.fdrepair.repair.WorkerContext;
import dev.fdrepair.repair.count.CountOptions;
import dev.fdrepair.repair.count.index.RetainedIndex;
import dev.fdrepair.repair.decision.model.InferenceParameters;
import dev.fdrepair.repair.decision.model.Parameter;
import dev.fdrepair.repair.pass.RepairPass;
import dev.fdrepair.workload.Workload;
import dev.fdrepair.workload.registry.Workloads;
import java.io.File;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Repairs a small generated table a few times, as soon as a node stores enough data for the speed
 * of its first pass to matter: first as it was loaded, and then after feeds and edits. It touches
 * no table and no other node, and interrupts a pass when a real job or a load starts.
 */
public final class WarmUp {
  private static final Logger LOGGER = LoggerFactory.getLogger(WarmUp.class);

  private static final long MIN_DATA_BYTES = 256L << 20;
  private static final long MIN_LOAD_BUFFER_BYTES = 2 * MIN_DATA_BYTES;
  private static final long MIN_JOB_MEMORY_BYTES = 256L << 20;
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
  private static final int ROW_COUNT = 200_000;
  private static final int PASS_COUNT = 3;

  /** The first passes run on one row in so many, with errors in this share of them. */
  private static final int EARLY_ROW_DIVISOR = 5;

  private static final String EARLY_ERROR_RATE = "0.08";

  /** A feed has one row in so many, which leaves the table's index worth using. */
  private static final int ROWS_PER_FEED_ROW = 25;

  /**
   * The compiler optimizes a method after some thousand calls, and only for the branches that those
   * took. So the feeds together need about as many dirty rows as a real night has.
   */
  private static final String FEED_ERROR_RATE = "0.8";

  /** A feed inserts one row, and is followed by one edit, for so many rows of the table. */
  private static final int ROWS_PER_INSERT = 1000;

  private final Environment environment;
  private final Path directory;
  private final BooleanSupplier hasRunningJob;

  /** Creates a warm-up that writes temporary files to {@code directory}. */
  WarmUp(Environment environment, Path directory, BooleanSupplier hasRunningJob) {
    this.environment = environment;
    this.directory = directory;
    this.hasRunningJob = hasRunningJob;
  }

  /**
   * Waits in the background until the node has recovered and {@code dataDirectory} is large, and
   * then warms up once. Returns a test of whether the warm-up is running.
   *
   * @param earlyPassListener runs once the passes on a part of the table have ended
   */
  public static BooleanSupplier start(
      Environment environment,
      Path dataDirectory,
      long jobMemoryBytes,
      BooleanSupplier isNodeUp,
      BooleanSupplier hasRunningJob,
      Runnable earlyPassListener) {
    if (jobMemoryBytes < MIN_JOB_MEMORY_BYTES) {
      return () -> false;
    }
    var hasStarted = new AtomicBoolean();
    var warmUp = new WarmUp(environment, dataDirectory.resolve("warm-up"), hasRunningJob);
    CompletableFuture<Long> task =
        environment
            .scheduler()
            .startBackgroundTask(
                "warm-up",
                () -> {
                  while (!isNodeUp.getAsBoolean() || !hasLargeTable(environment, dataDirectory)) {
                    environment.scheduler().sleep(POLL_INTERVAL);
                  }
                  hasStarted.set(true);
                  return warmUp.runPasses(ROW_COUNT, PASS_COUNT, earlyPassListener);
                });
    Futures.onCompletion(
        task,
        (_, failure) ->
            LOGGER.info(
                "The warm-up {}", failure == null ? "is complete" : "has stopped: " + failure));
    return () -> hasStarted.get() && !task.isDone();
  }

  /**
   * Runs {@code passCount} passes on a part of the table, on all of it, and after each of twice as
   * many feeds. Returns the number of their rewrites.
   */
  long runPasses(int rowCount, int passCount, Runnable earlyPassListener) {
    int feedCount = 2 * passCount;
    int insertCount = rowCount / ROWS_PER_INSERT;
    Workload initialRows = createWorkload(rowCount + feedCount * insertCount, "0.02");
    Workload feedRows = createWorkload(rowCount + feedCount * insertCount, FEED_ERROR_RATE);
    awaitIdleNode();
    try (var table = new WarmUpTable(environment, directory, initialRows.getSchema())) {
      long rewriteCount = 0;
      // A first pass can follow its load within seconds, so the compiler gets its work early.
      int earlyRowCount = rowCount / EARLY_ROW_DIVISOR;
      table.loadRows(
          IntStream.range(0, earlyRowCount),
          createWorkload(rowCount + feedCount * insertCount, EARLY_ERROR_RATE));
      for (int pass = 0; pass < passCount; pass++) {
        rewriteCount += runPass(table, initialRows, _ -> null, pass);
      }
      earlyPassListener.run();
      table.loadRows(IntStream.range(earlyRowCount, rowCount), initialRows);
      runPassOnOneWorker(table, initialRows);
      for (int pass = 0; pass < passCount; pass++) {
        rewriteCount += runPass(table, initialRows, _ -> null, pass);
      }
      table.commitPatches();
      List<RetainedIndex> indexes =
          runWorkers(
              table,
              initialRows,
              context -> table.getShard(context.exchange().getWorkerIndex()).buildIndex(context));
      for (int feed = 0; feed < feedCount; feed++) {
        awaitIdleNode();
        int firstInsertedId = rowCount + feed * insertCount;
        table.loadRows(
            IntStream.concat(
                IntStream.iterate(feed, id -> id < rowCount, id -> id + ROWS_PER_FEED_ROW),
                IntStream.range(firstInsertedId, firstInsertedId + insertCount)),
            new WarmUpFeed(feedRows, feed));
        if (feed % 2 == 1) {
          table.compactRows();
        }
        for (int id = feedCount + feed; id < rowCount; id += ROWS_PER_INSERT) {
          table.editRow(feedRows, id);
        }
        for (int repeat = 0; repeat < passCount; repeat++) {
          rewriteCount += runPass(table, feedRows, indexes::get, feed);
        }

        table.commitPatches();
      }
      return rewriteCount;
    }
  }

  private static Workload createWorkload(int rowCount, String errorRate) {
    return Workloads.createWorkload(
        "insurer", rowCount, 1, Map.of("placeholder-share", "0.005", "error-rate", errorRate));
  }

  /** Writes each shard's patch, and returns the number of rewrites. */
  private long runPass(
      WarmUpTable table,
      Workload workload,
      IntFunction<@Nullable RetainedIndex> indexesByWorker,
      long seed) {
    Function<WorkerContext, Long> pass =
        context -> {
          int worker = context.exchange().getWorkerIndex();
          RetainedIndex index = indexesByWorker.apply(worker);
          RepairResult result =
              RepairPass.runPass(context, createOptions(context, index == null, seed), null, index);
          LOGGER.debug("A warm-up pass has used the plan {}", result.plan());
          table.getShard(worker).writePatch(context, result);
          return (long) result.rewrites().getCount();
        };
    return runWorkers(table, workload, pass).stream().mapToLong(Long::longValue).sum();
  }

  /** A worker with all rows fills its buffers, and takes the branches of a node that is alone. */
  private void runPassOnOneWorker(WarmUpTable table, Workload workload) {
    var _ =
        runWorkers(
            1,
            workload,
            _ -> table.listBatches(),
            context -> RepairPass.runFullPass(context, createOptions(context, true, 0)).plan());
  }

  /** A first pass guards its new rules, and only a large night's retraction check has witnesses. */
  private static RepairOptions createOptions(WorkerContext context, boolean isFirst, long seed) {
    var options =
        new RepairOptions(RepairPolicy.GUARDED, 1, true, CountOptions.createDefault(seed));
    return isFirst
        ? options.withGuardedRules(context.rules().rules().stream().map(Rule::index).toList())
        : options.withParameters(
            InferenceParameters.DEFAULT.withValue(Parameter.MIN_WITNESS_CELL_COUNT, 0));
  }

  /** Runs {@code step} for each shard on the idle node, and again if a job starts meanwhile. */
  private <T> List<T> runWorkers(
      WarmUpTable table, Workload workload, Function<WorkerContext, T> step) {
    return runWorkers(
        WarmUpTable.SHARD_COUNT, workload, worker -> table.getShard(worker).listBatches(), step);
  }

  private <T> List<T> runWorkers(
      int workerCount,
      Workload workload,
      IntFunction<List<RowBatch>> batchesByWorker,
      Function<WorkerContext, T> step) {
    while (true) {
      awaitIdleNode();
      try {
        return new InMemoryCluster(environment.scheduler(), workerCount, this::checkNoJob)
            .runJob(exchange ->
                step.apply(
                    createContext(
                        batchesByWorker.apply(exchange.getWorkerIndex()), workload, exchange)));
      } catch (FdRepairException failure) {
        if (failure.getCode() != ErrorCode.UNAVAILABLE) {
          throw failure;
        }
      }
    }
  }

  /** A real pass has a {@link WeightedExchange} too, whose methods the compiler inlines. */
  private WorkerContext createContext(
      List<RowBatch> batches, Workload workload, Exchange exchange) {
    double[] weights = new double[exchange.getWorkerCount()];
    Arrays.fill(weights, 1);
    return new WorkerContext(
        workload.getSchema(),
        workload.parseRules(),
        batches,
        new WeightedExchange(exchange, weights),
        environment.scheduler(),
        MIN_JOB_MEMORY_BYTES / weights.length,
        ScratchSpace.HEAP,
        _ -> {});
  }

  private void awaitIdleNode() {
    while (hasRunningJob.getAsBoolean()) {
      environment.scheduler().sleep(POLL_INTERVAL);
    }
  }

  private void checkNoJob() {
    if (hasRunningJob.getAsBoolean()) {
      throw new FdRepairException(ErrorCode.UNAVAILABLE, "a job has started");
    }
  }

  /** A load on many cores builds many segments at once, and writes the first only late. */
  private static boolean hasLargeTable(Environment environment, Path dataDirectory) {
    return environment.memory().getReservedBytes(MemoryPool.LOADS) >= MIN_LOAD_BUFFER_BYTES
        || measureBytes(dataDirectory.toFile()) >= MIN_DATA_BYTES;
  }

  /** A file that disappears meanwhile counts as empty. */
  private static long measureBytes(File file) {
    File[] children = file.listFiles();
    return children == null
        ? file.length()
        : Arrays.stream(children).mapToLong(WarmUp::measureBytes).sum();
  }
}
