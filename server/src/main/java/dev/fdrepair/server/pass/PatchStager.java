package dev.fdrepair.server.pass;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.Empty;
import dev.fdrepair.client.admin.proto.PassStatistics;
import dev.fdrepair.client.routing.LeaderRouter;
import dev.fdrepair.core.ClusterVersion;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.Progress.Phase;
import dev.fdrepair.core.env.Environment;
import dev.fdrepair.core.table.RowBatch;
import dev.fdrepair.repair.RepairResult;
import dev.fdrepair.repair.WorkerContext;
import dev.fdrepair.repair.pass.RepairPass;
import dev.fdrepair.repair.review.PassDecisions;
import dev.fdrepair.repair.spill.SlabPool;
import dev.fdrepair.repair.table.ChangeLogReader;
import dev.fdrepair.rpc.Dispatcher;
import dev.fdrepair.rpc.Method;
import dev.fdrepair.rpc.Role;
import dev.fdrepair.server.balance.WorkerShare.Part;
import dev.fdrepair.server.controller.Cancellation;
import dev.fdrepair.server.pass.proto.ForwardedPatch;
import dev.fdrepair.server.pass.proto.RepairParameters;
import dev.fdrepair.server.shard.LocalShard;
import dev.fdrepair.server.shard.ShardHost;
import dev.fdrepair.server.shard.proto.OperationAttempt;
import dev.fdrepair.storage.directory.TableFiles;
import dev.fdrepair.storage.patch.PatchWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Writes a worker's patches and stages them. If a shard has elected another leader during the pass,
 * that leader fetches the patch, so a short pause of one node does not restart the whole pass.
 * Thread-safe.
 */
public final class PatchStager {
  private static final Method<ForwardedPatch, Empty> FORWARD_PATCH =
      Method.of("pass.forwardPatch", Role.NODE, ForwardedPatch.parser(), Empty.parser());

  private static final int MAX_TRY_COUNT = 5;
  private static final Duration RETRY_DELAY = Duration.ofMillis(200);
  private static final Duration FORWARD_TIMEOUT = Duration.ofSeconds(20);

  /** An encoder holds up to a quarter of this, in unreserved copies of a rewrite of 1 MiB cells. */
  private static final long HEAP_BYTES_PER_ENCODER = 120 << 20;

  /** Concurrent file writers hold 3 copies of a segment each, in at most 1/8 of the heap. */
  private static final long HEAP_BYTES_PER_SEGMENT_BYTE = 3 * 8;

  private final Environment environment;
  private final int nodeId;
  private final ShardHost host;
  private final LeaderRouter router;

  public PatchStager(Environment environment, int nodeId, ShardHost host, LeaderRouter router) {
    this.environment = environment;
    this.nodeId = nodeId;
    this.host = host;
    this.router = router;
  }

  public void registerHandlers(Dispatcher dispatcher) {
    dispatcher.register(FORWARD_PATCH, this::stageForwardedPatch);
  }

  /** The staging of one worker's patches. The worker's task owns it. */
  final class Staging implements RepairPass.ResultListener {
    private final RepairParameters parameters;
    private final LocalSnapshots.WorkerInput input;
    private PassStatistics.Builder statistics = PassStatistics.newBuilder();
    private CompletableFuture<?> replication = CompletableFuture.allOf();

    private @Nullable PreparedRows preparedRows;
    private @Nullable Iterator<Runnable> verificationSteps;

    private Staging(RepairParameters parameters, LocalSnapshots.WorkerInput input) {
      this.parameters = parameters;
      this.input = input;
    }

    @Override
    public boolean tryPrepareChanges(ChangeLogReader changes) {
      if (preparedRows == null && changes.getChangeCount() > 0) {
        preparedRows = new PreparedRows(openFiles(input, input.parts().getFirst()), changes);
      }
      return preparedRows != null && preparedRows.tryPrepareRows();
    }

    @Override
    public boolean tryVerifyReads() {
      if (verificationSteps == null) {
        verificationSteps =
            input.parts().stream()
                .flatMap(part -> part.snapshot().listVerificationSteps().stream())
                .toList()
                .iterator();
      }
      if (!verificationSteps.hasNext()) {
        return false;
      }
      verificationSteps.next().run();
      return true;
    }

    /**
     * Sums the decisions of {@code result}, and starts to stage its patches unless the pass will
     * abort or commit nothing. Every worker calls it.
     */
    @Override
    public void acceptResult(RepairResult result) {
      WorkerContext context = input.context();
      var counts = new RewriteStatistics(context.schema(), context.rules().rules());
      var records = new DecisionRecords(result.rewrites().getPool());
      PassDecisions decisions =
          PassDecisions.combineDecisions(
              result.rewrites(),
              result.withheldDecisions(),
              context.exchange(),
              decision -> {
                counts.countDecision(decision.totals());
                if (decision.totals().rewriteCount() > 0
                    || !parameters.getOmitsWithheldDecisions()) {
                  records.addDecision(decision);
                }
              });
      boolean passesGuards = result.suspectedRules().isEmpty() && result.limitBreaches().isEmpty();
      boolean isLeftToPrepare =
          decisions.isPassEmpty()
              && ClusterVersion.toRunnable(parameters.getInput().getClusterVersion())
                  .stagesEmptyPatchesInPrepare();
      if ((passesGuards && !isLeftToPrepare) || parameters.getOptions().getDryRun()) {
        replication =
            stagePatches(
                input, parameters.getOperation(), result, decisions, records, preparedRows);
      }
      statistics = counts.describeResult(context, result);
    }

    /** The job ends with this verification, which then finds almost nothing left. */
    @Override
    public void finishReads() {
      input.parts().forEach(part -> part.snapshot().verifyReads(environment.scheduler()));
    }

    /** Waits until the patches are staged, and returns the counts of the result. */
    PassStatistics.Builder awaitStatistics() {
      input.context().phaseListener().accept(Phase.STAGE);
      input.cancellation().await(replication);
      return statistics;
    }
  }

  Staging createStaging(RepairParameters parameters, LocalSnapshots.WorkerInput input) {
    return new Staging(parameters, input);
  }

  /**
   * Stages, concurrently, one patch for each shard. The first has the worker's decision {@code
   * records}.
   */
  private CompletableFuture<?> stagePatches(
      LocalSnapshots.WorkerInput input,
      OperationAttempt operation,
      RepairResult result,
      PassDecisions decisions,
      DecisionRecords records,
      @Nullable PreparedRows preparedRows) {
    SlabPool pool = result.rewrites().getPool();
    Map<Integer, PatchContent> contentsByShard = new HashMap<>();
    List<Runnable> tasks = new ArrayList<>(List.of(records::sortDecisions));
    int batchCount = 0;
    for (Part part : input.parts()) {
      var content = new PatchContent(openFiles(input, part), pool);
      contentsByShard.put(part.shardNumber(), content);
      List<RowBatch> batches = part.snapshot().getBatches();
      tasks.addAll(
          content.listEncodingTasks(
              batches, PatchContent.createSource(decisions, batchCount, preparedRows)));
      batchCount += batches.size();
    }
    long heapBytes = environment.memory().getHeapBytes();
    int encoderCount = Math.clamp(heapBytes / HEAP_BYTES_PER_ENCODER, 1, Integer.MAX_VALUE);
    environment
        .scheduler()
        .runInParallel(tasks.size(), encoderCount, index -> tasks.get(index).run());
    contentsByShard.values().forEach(PatchContent::collectSegments);
    List<CompletableFuture<?>> stagings = new ArrayList<>();
    for (Part part : input.parts()) {
      PatchContent content = requireNonNull(contentsByShard.get(part.shardNumber()));
      DecisionRecords shardRecords = stagings.isEmpty() ? records : new DecisionRecords(pool);
      var firstWrite = new CompletableFuture<Boolean>();
      Supplier<CompletableFuture<?>> staging =
          () -> {
            try {
              OperationAttempt fenced =
                  operation.toBuilder()
                      .setWorkerGeneration(input.promotionWaiter().getAsInt())
                      .build();
              return stageFile(part, fenced, content.writeFile(shardRecords));
            } finally {
              firstWrite.complete(true);
            }
          };
      stagings.add(
          environment
              .scheduler()
              .startBackgroundTask(
                  "stage-patch",
                  Executors.callable(() -> retryStaging(staging, input.cancellation()))));
      if (HEAP_BYTES_PER_SEGMENT_BYTE * content.getMaxSegmentBytes() * input.parts().size()
          > heapBytes) {
        input.cancellation().await(firstWrite);
      }
    }
    return CompletableFuture.allOf(stagings.toArray(CompletableFuture<?>[]::new));
  }

  private TableFiles openFiles(LocalSnapshots.WorkerInput input, Part part) {
    return new TableFiles(
        environment, part.shard().getFiles().getDirectory(), input.context().schema());
  }

  /** A failed staging releases its file, so {@code staging} writes a new one each time. */
  private static void retryStaging(
      Supplier<CompletableFuture<?>> staging, Cancellation cancellation) {
    for (int tryCount = 1; ; tryCount++) {
      CompletableFuture<?> staged = staging.get();
      try {
        cancellation.await(staged);
        return;
      } catch (FdRepairException failure) {
        if (tryCount == MAX_TRY_COUNT) {
          // Whatever the cause, the next attempt writes the patch on the shard's current leader.
          throw new FdRepairException(ErrorCode.UNAVAILABLE, failure.getMessage(), failure);
        }
      }
      cancellation.sleep(RETRY_DELAY);
    }
  }

  private CompletableFuture<?> stageFile(Part part, OperationAttempt operation, String fileName) {
    if (part.shard().isLeader()) {
      return part.shard().stagePatch(operation, fileName);
    }
    var request =
        ForwardedPatch.newBuilder()
            .setShard(part.shardNumber())
            .setOperation(operation)
            .setFileName(fileName)
            .setSourceNode(nodeId);
    return router
        .callLeader(part.shardNumber(), FORWARD_PATCH, request.build(), FORWARD_TIMEOUT)
        .whenComplete((_, _) -> part.shard().getFiles().release(PatchWriter.listFiles(fileName)));
  }

  private CompletableFuture<Empty> stageForwardedPatch(ForwardedPatch patch) {
    LocalShard shard = host.getLocalShard(patch.getShard());
    if (!shard.isLeader()) {
      throw new FdRepairException(
          ErrorCode.NOT_LEADER,
          "node %d does not lead shard %d".formatted(nodeId, patch.getShard()));
    }
    return shard
        .getFiles()
        .fetchFiles(PatchWriter.listFiles(patch.getFileName()), List.of(patch.getSourceNode()))
        .thenCompose(_ -> shard.stagePatch(patch.getOperation(), patch.getFileName()))
        .thenApply(_ -> Empty.getDefaultInstance());
  }
}
