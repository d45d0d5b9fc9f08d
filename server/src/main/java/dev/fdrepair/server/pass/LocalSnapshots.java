package dev.fdrepair.server.pass;

import dev.fdrepair.client.FdRepairClient;
import dev.fdrepair.client.controller.Schemas;
import dev.fdrepair.client.table.proto.ViewSelector;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.Schema;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.core.env.ScratchDirectory;
import dev.fdrepair.core.env.ScratchSpace;
import dev.fdrepair.core.memory.MemoryBudget;
import dev.fdrepair.core.memory.MemoryPool;
import dev.fdrepair.core.rules.RuleSet;
import dev.fdrepair.core.table.Determinants;
import dev.fdrepair.core.table.RowBatch;
import dev.fdrepair.repair.WorkerContext;
import dev.fdrepair.repair.count.index.SegmentTupleCache;
import dev.fdrepair.server.balance.ShareSelector;
import dev.fdrepair.server.balance.SpeedMeter;
import dev.fdrepair.server.balance.WorkBalancer;
import dev.fdrepair.server.balance.WorkerShare;
import dev.fdrepair.server.balance.WorkerShare.Part;
import dev.fdrepair.server.controller.Cancellation;
import dev.fdrepair.server.job.JobContext;
import dev.fdrepair.server.pass.proto.TableInput;
import dev.fdrepair.server.shard.LocalShard;
import dev.fdrepair.server.shard.ShardHost;
import dev.fdrepair.storage.file.CorruptFileException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/** Opens the snapshots that this node's workers read. Thread-safe. */
public final class LocalSnapshots {
  /** For fewer rows per worker, measuring the speeds costs more than balancing usually gains. */
  static final long MIN_BALANCED_ROW_COUNT = 2_000_000;

  /** An estimate of what a job over all rows sends in its largest round. */
  private static final int ROUND_BYTES_PER_ROW = 4;

  private final Scheduler scheduler;
  private final FdRepairClient client;
  private final ShardHost host;
  private final long memoryBudgetBytes;
  private final ScratchDirectory scratchDirectory;
  private final SegmentTupleCache tupleCache;
  private final WorkBalancer balancer;

  /**
   * {@code context.batches()} is the concatenation of the batches of the parts.
   *
   * @param meter present on all workers or on none
   */
  record WorkerInput(
      WorkerContext context,
      WorkerShare share,
      JobContext job,
      long referenceFingerprint,
      Optional<SpeedMeter> meter) {
    List<Part> parts() {
      return share.parts();
    }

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
      ScratchDirectory scratchDirectory) {
    this.scheduler = scheduler;
    this.client = client;
    this.host = host;
    this.memoryBudgetBytes = memoryBudgetBytes;
    this.scratchDirectory = scratchDirectory;
    balancer = new WorkBalancer(scheduler, host);
    tupleCache =
        new SegmentTupleCache(
            client.getEnvironment().memory().openAccount(MemoryPool.JOBS), memoryBudgetBytes);
  }

  /** Returns what this node would send in the largest round of a job over its largest table. */
  public long estimateMaxRoundBytes() {
    return host.estimateMaxLedRowCount() * ROUND_BYTES_PER_ROW;
  }

  static long countRows(WorkerContext context) {
    return context.batches().stream()
        .mapToLong(batch -> batch.getRowCount() - batch.getDeletedRows().cardinality())
        .sum();
  }

  /** Calls {@code reader} on the job's shards, which this node must lead. */
  <R> R readShards(JobContext job, TableInput input, Function<WorkerInput, R> reader) {
    return readUnderLease(() -> {
      List<Part> parts =
          job.cancellation()
              .awaitAll(
                  job.shards().stream()
                      .map(shard -> openPart(job, shard, input.getView()))
                      .toList());
      boolean isLarge =
          job.exchange().sumLongs(estimateRowCount(parts))[0]
              >= MIN_BALANCED_ROW_COUNT * job.exchange().getWorkerCount();
      return readShare(
          job,
          input,
          new WorkerShare(job.exchange(), parts),
          () -> isLarge ? Optional.of(balancer.startMeter(job)) : Optional.empty(),
          reader);
    });
  }

  static long estimateRowCount(List<Part> parts) {
    return parts.stream().mapToLong(part -> part.snapshot().estimateRowCount()).sum();
  }

  /**
   * Calls {@code reader} on the share that {@code selection} returns after {@link
   * WorkBalancer#surveyWorkers}, if any. A worker that runs out of memory with an increased share
   * throws OVERLOADED, because equal shares may fit.
   */
  <R> Optional<R> readBalancedShare(
      JobContext job,
      TableInput input,
      Function<List<Part>, WorkBalancer.Request> requestFactory,
      Function<ShareSelector, Optional<WorkerShare>> selection,
      Function<WorkerInput, R> reader) {
    return readUnderLease(() -> {
      ShareSelector selector = balancer.surveyWorkers(job, input.getView(), requestFactory);
      return selection
          .apply(selector)
          .map(share -> {
            try {
              return readShare(job, input, share, () -> selector.startMeter(share), reader);
            } catch (FdRepairException failure) {
              if (MemoryBudget.isJobFailure(failure) && share.layout().isIncreased()) {
                throw new FdRepairException(ErrorCode.OVERLOADED, failure.getMessage(), failure);
              }
              throw failure;
            }
          });
    });
  }

  /** A damaged block or scratch file replaces the result or the exception of {@code reader}. */
  private <R> R readShare(
      JobContext job,
      TableInput input,
      WorkerShare share,
      Supplier<Optional<SpeedMeter>> meterFactory,
      Function<WorkerInput, R> reader) {
    ScratchDirectory.Space scratchSpace = scratchDirectory.openSpace();
    try {
      return reader.apply(openInput(job, input, share, meterFactory, scratchSpace));
    } finally {
      try {
        verifyReads(share.parts());
        scratchSpace.verifyChecksum();
      } finally {
        scheduler.startDetachedTask("free-scratch", scratchSpace::close);
      }
    }
  }

  /** Has every corrupt file replaced, because a pass has only a few attempts. */
  private void verifyReads(List<Part> parts) {
    List<CorruptFileException> failures =
        scheduler.mapInParallel(parts, LocalSnapshots::findCorruption).stream()
            .flatMap(Optional::stream)
            .toList();
    failures.stream().skip(1).forEach(host::reportReadFailure);
    if (!failures.isEmpty()) {
      throw failures.getFirst();
    }
  }

  private static Optional<CorruptFileException> findCorruption(Part part) {
    try {
      part.snapshot().verifyReads();
      return Optional.empty();
    } catch (CorruptFileException failure) {
      return Optional.of(failure);
    }
  }

  /** Keeps the files mapped, and has a corrupt one that {@code reader} encounters replaced. */
  private <R> R readUnderLease(Supplier<R> reader) {
    try (var _ = host.openLease()) {
      return reader.get();
    } catch (FdRepairException | InternalError failure) {
      host.reportReadFailure(failure);
      throw failure;
    }
  }

  private CompletableFuture<Part> openPart(JobContext job, int shardNumber, ViewSelector view) {
    LocalShard shard = host.getLocalShard(shardNumber);
    int worker = job.exchange().getWorkerIndex();
    return shard
        .openSnapshot(view)
        .thenApply(snapshot -> new Part(shardNumber, shard, snapshot, worker));
  }

  private WorkerInput openInput(
      JobContext job,
      TableInput input,
      WorkerShare share,
      Supplier<Optional<SpeedMeter>> meterFactory,
      ScratchSpace scratchSpace) {
    Schema schema = Schemas.fromMessage(input.getSchema());
    JobRules rules = JobRules.readRules(client, input, schema, share.exchange());
    share.mergeOverlays(scheduler);
    Determinants determinants = RuleSet.listDeterminants(rules.rules().rules());
    List<RowBatch> batches =
        share.parts().stream()
            .flatMap(part -> part.snapshot().getBatches(determinants).stream())
            .toList();
    var context =
        new WorkerContext(
            schema,
            rules.rules(),
            batches,
            share.exchange(),
            scheduler,
            memoryBudgetBytes,
            scratchSpace,
            tupleCache,
            job.phaseListener());
    return new WorkerInput(context, share, job, rules.referenceFingerprint(), meterFactory.get());
  }
}
