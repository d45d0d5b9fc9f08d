package dev.fdrepair.server.warmup;

import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.Schema;
import dev.fdrepair.core.env.Disk;
import dev.fdrepair.core.env.Environment;
import dev.fdrepair.core.env.Futures;
import dev.fdrepair.core.env.ScratchSpace;
import dev.fdrepair.core.exchange.Exchange;
import dev.fdrepair.core.table.RowBatch;
import dev.fdrepair.repair.RepairOptions;
import dev.fdrepair.repair.RepairPass;
import dev.fdrepair.repair.RepairPolicy;
import dev.fdrepair.repair.RepairResult;
import dev.fdrepair.repair.WorkerContext;
import dev.fdrepair.storage.column.Compression;
import dev.fdrepair.storage.file.FileKind;
import dev.fdrepair.storage.file.FramedFile;
import dev.fdrepair.storage.segment.Segment;
import dev.fdrepair.storage.segment.SegmentBuilder;
import dev.fdrepair.storage.segment.SegmentLimits;
import dev.fdrepair.workload.Workload;
import dev.fdrepair.workload.Workloads;
import java.io.File;
import java.lang.foreign.Arena;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BinaryOperator;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Repairs a small generated table a few times, as soon as a node stores enough data for the speed
 * of its first pass to matter. It touches no table and no other node, and ends when a real job
 * starts.
 */
public final class WarmUp {
  private static final Logger LOGGER = LoggerFactory.getLogger(WarmUp.class);

  private static final long MIN_DATA_BYTES = 256L << 20;
  private static final long MIN_JOB_MEMORY_BYTES = 256L << 20;
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(2);
  private static final int ROW_COUNT = 200_000;
  private static final SegmentLimits SEGMENT_LIMITS = new SegmentLimits(ROW_COUNT / 4, 96L << 20);
  private static final int PASS_COUNT = 6;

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
   * then warms up once.
   */
  public static void start(
      Environment environment,
      Path dataDirectory,
      long jobMemoryBytes,
      BooleanSupplier isNodeUp,
      BooleanSupplier hasRunningJob) {
    if (jobMemoryBytes < MIN_JOB_MEMORY_BYTES) {
      return;
    }
    var warmUp = new WarmUp(environment, dataDirectory.resolve("warm-up"), hasRunningJob);
    CompletableFuture<Long> task =
        environment
            .scheduler()
            .startBackgroundTask(
                "warm-up",
                () -> {
                  while (!isNodeUp.getAsBoolean()
                      || measureBytes(dataDirectory.toFile()) < MIN_DATA_BYTES) {
                    environment.scheduler().sleep(POLL_INTERVAL);
                  }
                  return warmUp.runPasses(ROW_COUNT, PASS_COUNT);
                });
    Futures.onCompletion(
        task,
        (_, failure) ->
            LOGGER.info(
                "The warm-up {}", failure == null ? "is complete" : "has stopped: " + failure));
  }

  /** Returns the rewrites of all passes, or throws ABORTED if a job starts. */
  long runPasses(int rowCount, int passCount) {
    try (Arena arena = Arena.ofShared()) {
      return runPasses(rowCount, passCount, arena);
    }
  }

  private long runPasses(int rowCount, int passCount, Arena arena) {
    Workload workload =
        Workloads.createWorkload("insurer", rowCount, 1, Map.of("placeholder-share", "0.005"));
    List<RowBatch> batches =
        GeneratedSegments.buildBatches(
            workload,
            IntStream.range(0, rowCount),
            SEGMENT_LIMITS,
            builder -> writeSegment(builder, workload.getSchema(), arena));
    long rewriteCount = 0;
    for (int pass = 0; pass < passCount; pass++) {
      var context =
          new WorkerContext(
              workload.getSchema(),
              workload.parseRules(),
              batches,
              new LoopbackExchange(),
              environment.scheduler(),
              MIN_JOB_MEMORY_BYTES,
              ScratchSpace.HEAP,
              _ -> {});
      RepairResult result =
          RepairPass.runFullPass(context, new RepairOptions(RepairPolicy.GUARDED, 1, pass));
      rewriteCount += result.rewritesByBatch().stream().mapToInt(List::size).sum();
    }
    return rewriteCount;
  }

  /** The compiler specializes the accessors for mapped memory only if they see no other. */
  private Segment writeSegment(SegmentBuilder builder, Schema schema, Arena arena) {
    checkNoJob();
    Disk disk = environment.disk();
    disk.deleteRecursively(directory);
    disk.createDirectories(directory);
    Path path = directory.resolve("segment");
    try (var writer = new FramedFile.Writer(disk, path, FileKind.SEGMENT)) {
      writer.finishTemporarily(builder.writeSegment(writer, Compression.SYMBOL_TABLE));
      FramedFile file = FramedFile.open(disk, path, FileKind.SEGMENT, arena);
      return Segment.readSegments(file, GeneratedSegments.createLayout(schema)).getFirst();
    } finally {
      disk.deleteRecursively(directory);
    }
  }

  private void checkNoJob() {
    if (hasRunningJob.getAsBoolean()) {
      throw new FdRepairException(ErrorCode.ABORTED, "a job has started");
    }
  }

  /** A file that disappears meanwhile counts as empty. */
  private static long measureBytes(File file) {
    File[] children = file.listFiles();
    return children == null
        ? file.length()
        : Arrays.stream(children).mapToLong(WarmUp::measureBytes).sum();
  }

  /** The exchange of a job with one worker. */
  private final class LoopbackExchange implements Exchange {
    private int roundCount;

    @Override
    public int getWorkerIndex() {
      return 0;
    }

    @Override
    public int getWorkerCount() {
      return 1;
    }

    @Override
    public byte[][] exchangeAll(byte[][] outgoing) {
      checkNoJob();
      roundCount++;
      return outgoing;
    }

    @Override
    public byte[] reduceAll(byte[] contribution, BinaryOperator<byte[]> combiner) {
      return exchangeAll(new byte[][] {contribution})[0];
    }

    @Override
    public int getRoundCount() {
      return roundCount;
    }
  }
}
