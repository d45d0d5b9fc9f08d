package dev.fdrepair.server.pass;

import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import com.google.protobuf.UnsafeByteOperations;
import dev.fdrepair.client.FdRepairClient;
import dev.fdrepair.client.controller.Schemas;
import dev.fdrepair.client.table.proto.ViewSelector;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.core.env.ScratchDirectory;
import dev.fdrepair.core.env.ScratchSpace;
import dev.fdrepair.core.exchange.Exchange;
import dev.fdrepair.core.memory.MemoryBudget;
import dev.fdrepair.core.memory.MemoryPool;
import dev.fdrepair.core.rules.RuleSet;
import dev.fdrepair.core.table.Determinants;
import dev.fdrepair.core.table.RowBatch;
import dev.fdrepair.repair.WorkerContext;
import dev.fdrepair.repair.count.index.SegmentTupleCache;
import dev.fdrepair.rpc.Messages;
import dev.fdrepair.rpc.exchange.LogicalWorkers;
import dev.fdrepair.rpc.exchange.NetworkExchange;
import dev.fdrepair.server.balance.PartPlacement;
import dev.fdrepair.server.balance.PartSurvey;
import dev.fdrepair.server.balance.ShareSelector;
import dev.fdrepair.server.balance.SpeedMeter;
import dev.fdrepair.server.balance.WorkBalancer;
import dev.fdrepair.server.balance.WorkerShare;
import dev.fdrepair.server.balance.WorkerShare.Part;
import dev.fdrepair.server.controller.Cancellation;
import dev.fdrepair.server.job.JobContext;
import dev.fdrepair.server.pass.proto.PartCopy;
import dev.fdrepair.server.pass.proto.PartDescriptor;
import dev.fdrepair.server.pass.proto.TableInput;
import dev.fdrepair.server.shard.LocalShard;
import dev.fdrepair.server.shard.ShardHost;
import dev.fdrepair.storage.file.CorruptFileException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.function.Supplier;

/** Opens the snapshots that this node's workers read. Thread-safe. */
public final class LocalSnapshots {
  /** For fewer rows per worker, measuring the speeds costs more than balancing usually gains. */
  static final long MIN_BALANCED_ROW_COUNT = 2_000_000;

  /** An estimate of what a job over all rows sends in its largest round. */
  private static final int ROUND_BYTES_PER_ROW = 4;

  /** The logs of a node's logical workers take at most one part in this many of its heap. */
  private static final int LOG_HEAP_DIVISOR = 10;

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

  /**
   * How the results of a job's logical workers are combined.
   *
   * @param combiner associative
   * @param isReplayable whether the job is worth the logs from which a lost node is replayed
   */
  record PartJob<R extends MessageLite>(
      Parser<R> parser, BinaryOperator<R> combiner, boolean isPass, boolean isReplayable) {
    static <R extends MessageLite> PartJob<R> ofEqualResults(Parser<R> parser) {
      return new PartJob<>(parser, (first, _) -> first, false, false);
    }

    R parseResult(byte[] bytes) {
      return Messages.parseMessage(parser, UnsafeByteOperations.unsafeWrap(bytes));
    }

    byte[] combineResults(byte[] left, byte[] right) {
      return combiner.apply(parseResult(left), parseResult(right)).toByteArray();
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
    balancer = new WorkBalancer(scheduler, host, client.getControllerClient()::getShardMap);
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
          readRules(input, job.exchange()),
          memoryBudgetBytes,
          () -> isLarge ? Optional.of(balancer.startMeter(job)) : Optional.empty(),
          reader);
    });
  }

  static long estimateRowCount(List<Part> parts) {
    return parts.stream().mapToLong(part -> part.snapshot().estimateRowCount()).sum();
  }

  /**
   * Calls {@code reader} with the job's assigned shards, which need not be led by this node. Their
   * followers learn at once that the view exists.
   */
  <R> R openAssignedShards(JobContext job, TableInput input, Function<List<Part>, R> reader) {
    return readUnderLease(() -> {
      List<Part> parts =
          balancer.openShards(job, job.shards(), input.getView(), job.exchange().getWorkerIndex());
      parts.forEach(part -> part.shard().updateFollowers());
      return reader.apply(parts);
    });
  }

  /** See {@link WorkBalancer#surveyParts}. */
  PartSurvey surveyParts(JobContext job, List<PartCopy> copies, boolean isBalanced) {
    return balancer.surveyParts(job, copies, isBalanced);
  }

  /**
   * Calls {@code reader} on a logical worker for each part that this node runs, and returns the
   * combination of all nodes' results, unless it runs none. The parts with which a node starts
   * divide its memory budget. Every worker calls it.
   */
  <R extends MessageLite> Optional<R> readParts(
      JobContext job,
      TableInput input,
      PartPlacement placement,
      PartJob<R> partJob,
      BiFunction<PartDescriptor, WorkerInput, R> reader) {
    NetworkExchange hosts = job.exchange();
    int hostIndex = hosts.getWorkerIndex();
    List<PartDescriptor> localParts = placement.listParts(hostIndex);
    JobRules rules = readRules(input, hosts);
    if (localParts.isEmpty()) {
      balancer.recordMissedJob();
      return Optional.empty();
    }
    Function<Exchange, R> worker =
        exchange -> {
          PartDescriptor part = placement.getPart(exchange.getWorkerIndex());
          List<Part> shards =
              balancer.openShards(job, part.getShardsList(), input.getView(), part.getNumber());
          return readShare(
              part.equals(localParts.getFirst()) ? job : job.withoutPhaseListener(),
              input,
              new WorkerShare(placement.weightKeys(exchange), shards),
              rules,
              memoryBudgetBytes / placement.countSiblings(part),
              Optional::empty,
              local -> reader.apply(part, local));
        };
    long logBytes = client.getEnvironment().memory().getHeapBytes() / LOG_HEAP_DIVISOR;
    LogicalWorkers.Result result =
        reportOverload(
            placement.hasIncreasedShare(hostIndex),
            () ->
                hosts.runLogicalWorkers(
                    balancer.planWorkers(
                        job, placement, partJob.isReplayable ? logBytes / localParts.size() : 0),
                    exchange -> readUnderLease(() -> worker.apply(exchange)).toByteArray(),
                    partJob::combineResults));
    result
        .relativeSpeed()
        .ifPresent(speed -> balancer.recordSpeed(placement, hostIndex, speed, partJob.isPass));
    return Optional.of(partJob.parseResult(result.combined()));
  }

  /**
   * Calls {@code reader} on this worker's share after {@link WorkBalancer#surveyWorkers}, if it has
   * one. {@code assignedParts} are those of an enclosing {@link #openAssignedShards}.
   */
  <R> Optional<R> readBalancedShare(
      JobContext job,
      TableInput input,
      List<Part> assignedParts,
      boolean isBalanced,
      Function<WorkerInput, R> reader) {
    ShareSelector selector =
        balancer.surveyWorkers(job, input.getView(), assignedParts, isBalanced);
    return selector
        .selectShare()
        .map(share ->
            reportOverload(
                share.layout().isIncreased(),
                () ->
                    readShare(
                        job,
                        input,
                        share,
                        readRules(input, share.exchange()),
                        memoryBudgetBytes,
                        () -> selector.startMeter(share),
                        reader)));
  }

  /** Throws OVERLOADED if an increased share exceeds the memory, because equal shares may fit. */
  private static <R> R reportOverload(boolean hasIncreasedShare, Supplier<R> reader) {
    try {
      return reader.get();
    } catch (FdRepairException failure) {
      if (MemoryBudget.isJobFailure(failure) && hasIncreasedShare) {
        throw new FdRepairException(ErrorCode.OVERLOADED, failure.getMessage(), failure);
      }
      throw failure;
    }
  }

  private JobRules readRules(TableInput input, Exchange exchange) {
    return JobRules.readRules(client, input, Schemas.fromMessage(input.getSchema()), exchange);
  }

  /** A damaged block or scratch file replaces the result or the exception of {@code reader}. */
  private <R> R readShare(
      JobContext job,
      TableInput input,
      WorkerShare share,
      JobRules rules,
      long budgetBytes,
      Supplier<Optional<SpeedMeter>> meterFactory,
      Function<WorkerInput, R> reader) {
    ScratchDirectory.Space scratchSpace = scratchDirectory.openSpace();
    try {
      WorkerContext context = openContext(job, input, share, rules, budgetBytes, scratchSpace);
      return reader.apply(
          new WorkerInput(context, share, job, rules.referenceFingerprint(), meterFactory.get()));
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

  private WorkerContext openContext(
      JobContext job,
      TableInput input,
      WorkerShare share,
      JobRules rules,
      long budgetBytes,
      ScratchSpace scratchSpace) {
    share.mergeOverlays(scheduler);
    Determinants determinants = RuleSet.listDeterminants(rules.rules().rules());
    List<RowBatch> batches =
        share.parts().stream()
            .flatMap(part -> part.snapshot().getBatches(determinants).stream())
            .toList();
    return new WorkerContext(
        Schemas.fromMessage(input.getSchema()),
        rules.rules(),
        batches,
        share.exchange(),
        scheduler,
        budgetBytes,
        scratchSpace,
        tupleCache,
        job.phaseListener());
  }
}
