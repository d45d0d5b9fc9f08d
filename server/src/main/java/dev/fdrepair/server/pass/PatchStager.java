package dev.fdrepair.server.pass;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.protobuf.Empty;
import com.google.protobuf.UnsafeByteOperations;
import dev.fdrepair.client.routing.LeaderRouter;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.env.Environment;
import dev.fdrepair.core.table.Rewrite;
import dev.fdrepair.core.table.RowBatch;
import dev.fdrepair.repair.RepairResult;
import dev.fdrepair.repair.review.PassDecisions;
import dev.fdrepair.repair.wire.Outbox;
import dev.fdrepair.rpc.Dispatcher;
import dev.fdrepair.rpc.Messages;
import dev.fdrepair.rpc.Method;
import dev.fdrepair.rpc.Role;
import dev.fdrepair.server.balance.WorkerShare;
import dev.fdrepair.server.balance.WorkerShare.Part;
import dev.fdrepair.server.controller.Cancellation;
import dev.fdrepair.server.pass.proto.ForwardedPatch;
import dev.fdrepair.server.shard.LocalShard;
import dev.fdrepair.server.shard.ShardHost;
import dev.fdrepair.server.shard.proto.OperationAttempt;
import dev.fdrepair.storage.PatchEncoder;
import dev.fdrepair.storage.PatchWriter;
import dev.fdrepair.storage.TableFiles;
import dev.fdrepair.storage.proto.EncodedSegment;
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

  /** The encoder holds so many rewrites as objects at a time. */
  private static final int REWRITES_PER_CHUNK = 8192;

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
   * Stages, concurrently, one patch for each shard of which the worker is the primary. The first
   * has the worker's decision {@code records}. Every worker calls it.
   */
  CompletableFuture<?> stagePatches(
      LocalSnapshots.WorkerInput input,
      OperationAttempt operation,
      RepairResult result,
      PassDecisions decisions,
      DecisionRecords records) {
    ListMultimap<Integer, EncodedSegment> segmentsByShard =
        encodeRewrites(input, result, decisions);
    if (input.share().hasSecondaries()) {
      sendToPrimaries(input.share(), segmentsByShard);
    }
    List<CompletableFuture<?>> stagings = new ArrayList<>();
    for (Part part : Iterables.filter(input.parts(), input.share()::isPrimary)) {
      TableFiles files = openFiles(input, part);
      List<EncodedSegment> segments = List.copyOf(segmentsByShard.get(part.shardNumber()));
      DecisionRecords shardRecords = stagings.isEmpty() ? records : new DecisionRecords();
      Supplier<CompletableFuture<?>> staging =
          () -> stageFile(part, operation, writePatch(files, segments, shardRecords));
      stagings.add(
          environment
              .scheduler()
              .startBackgroundTask(
                  "stage-patch",
                  Executors.callable(() -> retryStaging(staging, input.cancellation()))));
    }
    return CompletableFuture.allOf(stagings.toArray(CompletableFuture<?>[]::new));
  }

  private ListMultimap<Integer, EncodedSegment> encodeRewrites(
      LocalSnapshots.WorkerInput input, RepairResult result, PassDecisions decisions) {
    List<Supplier<List<EncodedSegment>>> encodings = new ArrayList<>();
    int firstBatch = 0;
    for (Part part : input.parts()) {
      List<RowBatch> batches = part.snapshot().getBatches();
      List<List<Rewrite>> rewrites =
          result.rewritesByBatch().subList(firstBatch, firstBatch + batches.size());
      encodings.add(() -> {
        List<EncodedSegment> segments = new ArrayList<>();
        var encoder = new PatchEncoder(openFiles(input, part), segments::add);
        for (int index = 0; index < batches.size(); index++) {
          for (List<Rewrite> chunk : Lists.partition(rewrites.get(index), REWRITES_PER_CHUNK)) {
            encoder.addRewrites(batches.get(index), chunk, decisions::getConfidence);
          }
        }
        encoder.flush();
        return segments;
      });
      firstBatch += batches.size();
    }
    List<List<EncodedSegment>> segmentsByPart =
        environment.scheduler().mapInParallel(encodings, Supplier::get);
    ListMultimap<Integer, EncodedSegment> segmentsByShard = ArrayListMultimap.create();
    for (int index = 0; index < segmentsByPart.size(); index++) {
      segmentsByShard.putAll(input.parts().get(index).shardNumber(), segmentsByPart.get(index));
    }
    return segmentsByShard;
  }

  /** Moves the segments of each shard to its primary, in one round. */
  private static void sendToPrimaries(
      WorkerShare share, ListMultimap<Integer, EncodedSegment> segmentsByShard) {
    var outbox = new Outbox(share.exchange());
    for (Part part : Iterables.filter(share.parts(), part -> !share.isPrimary(part))) {
      for (EncodedSegment segment : segmentsByShard.removeAll(part.shardNumber())) {
        outbox.getWriter(part.primaryWorker()).writeVarint(part.shardNumber());
        outbox.getWriter(part.primaryWorker()).writeByteString(segment.toByteArray());
      }
    }
    outbox.exchangeRecords((reader, _) ->
        segmentsByShard.put(
            reader.readInt(),
            Messages.parseMessage(
                EncodedSegment.parser(),
                UnsafeByteOperations.unsafeWrap(reader.readByteString()))));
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

  private static String writePatch(
      TableFiles files, List<EncodedSegment> segments, DecisionRecords records) {
    try (var writer = new PatchWriter(files)) {
      segments.forEach(writer::addSegment);
      records.writeBlocks(writer);
      return writer.finish();
    }
  }
}
