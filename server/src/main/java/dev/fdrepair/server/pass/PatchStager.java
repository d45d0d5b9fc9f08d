package dev.fdrepair.server.pass;

import com.google.protobuf.Empty;
import dev.fdrepair.client.routing.LeaderRouter;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.env.Environment;
import dev.fdrepair.core.table.Rewrite;
import dev.fdrepair.core.table.RowBatch;
import dev.fdrepair.repair.RepairResult;
import dev.fdrepair.repair.review.PassDecisions;
import dev.fdrepair.rpc.Dispatcher;
import dev.fdrepair.rpc.Method;
import dev.fdrepair.rpc.Role;
import dev.fdrepair.server.controller.Cancellation;
import dev.fdrepair.server.pass.proto.ForwardedPatch;
import dev.fdrepair.server.shard.LocalShard;
import dev.fdrepair.server.shard.ShardHost;
import dev.fdrepair.server.shard.proto.OperationAttempt;
import dev.fdrepair.storage.PatchEncoder;
import dev.fdrepair.storage.PatchWriter;
import dev.fdrepair.storage.TableFiles;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.function.Supplier;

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

  /**
   * Stages one patch for each of the worker's shards, concurrently. The first has the worker's
   * decision {@code records}.
   */
  CompletableFuture<?> stagePatches(
      LocalSnapshots.WorkerInput input,
      OperationAttempt operation,
      RepairResult result,
      PassDecisions decisions,
      DecisionRecords records) {
    List<CompletableFuture<?>> stagings = new ArrayList<>();
    int firstBatch = 0;
    for (LocalSnapshots.Part part : input.parts()) {
      List<RowBatch> batches = part.snapshot().getBatches();
      List<List<Rewrite>> rewrites =
          result.rewritesByBatch().subList(firstBatch, firstBatch + batches.size());
      var files =
          new TableFiles(
              environment, part.shard().getFiles().getDirectory(), input.context().schema());
      DecisionRecords shardRecords = stagings.isEmpty() ? records : new DecisionRecords();
      Supplier<CompletableFuture<?>> staging =
          () ->
              stageFile(
                  part, operation, writePatch(files, batches, rewrites, decisions, shardRecords));
      stagings.add(
          environment
              .scheduler()
              .startBackgroundTask(
                  "stage-patch",
                  Executors.callable(() -> retryStaging(staging, input.cancellation()))));
      firstBatch += batches.size();
    }
    return CompletableFuture.allOf(stagings.toArray(CompletableFuture<?>[]::new));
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

  private CompletableFuture<?> stageFile(
      LocalSnapshots.Part part, OperationAttempt operation, String fileName) {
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

  private static String writePatch(
      TableFiles files,
      List<RowBatch> batches,
      List<List<Rewrite>> rewrites,
      PassDecisions decisions,
      DecisionRecords records) {
    try (var writer = new PatchWriter(files)) {
      var encoder = new PatchEncoder(files, writer::addSegment);
      for (int index = 0; index < batches.size(); index++) {
        encoder.addRewrites(batches.get(index), rewrites.get(index), decisions::getConfidence);
      }
      encoder.flush();
      records.writeBlocks(writer);
      return writer.finish();
    }
  }
}
