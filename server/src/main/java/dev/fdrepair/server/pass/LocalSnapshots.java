package dev.fdrepair.server.pass;

import dev.fdrepair.client.FdRepairClient;
import dev.fdrepair.client.controller.Schemas;
import dev.fdrepair.client.table.proto.ViewSelector;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.Schema;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.core.env.ScratchSpace;
import dev.fdrepair.core.table.RowBatch;
import dev.fdrepair.repair.WorkerContext;
import dev.fdrepair.server.controller.Cancellation;
import dev.fdrepair.server.job.JobContext;
import dev.fdrepair.server.pass.proto.TableInput;
import dev.fdrepair.server.shard.LocalShard;
import dev.fdrepair.server.shard.ShardHost;
import dev.fdrepair.storage.TableSnapshot;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Opens the snapshots that this node's workers read. Thread-safe. */
public final class LocalSnapshots {
  /** An estimate of what a job over all rows sends in its largest round. */
  private static final int ROUND_BYTES_PER_ROW = 4;

  private final Scheduler scheduler;
  private final FdRepairClient client;
  private final ShardHost host;
  private final long memoryBudgetBytes;
  private final ScratchSpace scratchSpace;

  /** One shard's rows. */
  record Part(int shardNumber, LocalShard shard, TableSnapshot snapshot) {}

  /** {@code context.batches()} is the concatenation of the batches of {@code parts}. */
  record WorkerInput(
      WorkerContext context, List<Part> parts, JobContext job, long referenceFingerprint) {
    Cancellation cancellation() {
      return job.cancellation();
    }

    /** Starts to open the connections that a job over all rows needs. */
    void prepareFullExchange() {
      job.exchange().prepareConnections(countRows(context) * ROUND_BYTES_PER_ROW);
    }
  }

  public LocalSnapshots(
      Scheduler scheduler,
      FdRepairClient client,
      ShardHost host,
      long memoryBudgetBytes,
      ScratchSpace scratchSpace) {
    this.scheduler = scheduler;
    this.client = client;
    this.host = host;
    this.memoryBudgetBytes = memoryBudgetBytes;
    this.scratchSpace = scratchSpace;
  }

  static long countRows(WorkerContext context) {
    return context.batches().stream()
        .mapToLong(batch -> batch.getRowCount() - batch.getDeletedRows().cardinality())
        .sum();
  }

  /** Calls {@code reader} on the job's shards. A corrupt file that it encounters is replaced. */
  <R> R readShards(JobContext job, TableInput input, Function<WorkerInput, R> reader) {
    try {
      return reader.apply(openInput(job, input));
    } catch (FdRepairException | InternalError failure) {
      host.reportReadFailure(failure);
      throw failure;
    }
  }

  private CompletableFuture<Part> openPart(int shardNumber, ViewSelector view) {
    LocalShard shard = host.getLocalShard(shardNumber);
    return shard.openSnapshot(view).thenApply(snapshot -> new Part(shardNumber, shard, snapshot));
  }

  private WorkerInput openInput(JobContext job, TableInput input) {
    List<CompletableFuture<Part>> openingParts =
        job.shards().stream().map(shardNumber -> openPart(shardNumber, input.getView())).toList();
    Schema schema = Schemas.fromMessage(input.getSchema());
    JobRules rules = JobRules.readRules(client, input, schema, job.exchange());
    List<Part> parts = job.cancellation().awaitAll(openingParts);
    // The first call merges a snapshot's recent writes into batches.
    scheduler.runInParallel(parts.size(), index -> parts.get(index).snapshot().getBatches());
    List<RowBatch> batches =
        parts.stream().flatMap(part -> part.snapshot().getBatches().stream()).toList();
    var context =
        new WorkerContext(
            schema,
            rules.rules(),
            batches,
            job.exchange(),
            scheduler,
            memoryBudgetBytes,
            scratchSpace,
            job.phaseListener());
    return new WorkerInput(context, parts, job, rules.referenceFingerprint());
  }
}
