package dev.fdrepair.server.pass;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import com.google.protobuf.UnsafeByteOperations;
import dev.fdrepair.client.FdRepairClient;
import dev.fdrepair.client.controller.Schemas;
import dev.fdrepair.client.table.proto.ViewSelector;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.core.env.ScratchDirectory;
import dev.fdrepair.core.env.ScratchSpace;
import dev.fdrepair.core.memory.MemoryPool;
import dev.fdrepair.core.rules.RuleSet;
import dev.fdrepair.core.table.Determinants;
import dev.fdrepair.core.table.RowBatch;
import dev.fdrepair.repair.WorkerContext;
import dev.fdrepair.repair.count.index.SegmentTupleCache;
import dev.fdrepair.rpc.Messages;
import dev.fdrepair.rpc.exchange.LogicalWorker;
import dev.fdrepair.rpc.exchange.NetworkExchange;
import dev.fdrepair.rpc.exchange.WorkerPlan;
import dev.fdrepair.rpc.exchange.WorkerPlan.LogLimits;
import dev.fdrepair.server.balance.PartPlacement;
import dev.fdrepair.server.balance.PartSurvey;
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
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.BiFunction;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.function.IntSupplier;
import java.util.function.Supplier;

/** Opens the snapshots that this node's workers read. Thread-safe. */
public final class LocalSnapshots {
  /** For fewer rows per node, logical workers and their logs cost more than a new attempt. */
  static final long MIN_BALANCED_ROW_COUNT = 800_000;

  /** Longer than an election, after which a follower learns that the marker has committed. */
  private static final Duration MARKER_TIMEOUT = Duration.ofSeconds(4);

  /** An estimate of what a job over all rows sends in its largest round. */
  private static final int ROUND_BYTES_PER_ROW = 4;

  /** The logged rounds of a node's workers spill beyond one part in this many of its heap. */
  private static final int LOG_HEAP_DIVISOR = 16;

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
   * @param promotionWaiter see {@link LogicalWorker#awaitPromotion}
   */
  record WorkerInput(
      WorkerContext context,
      WorkerShare share,
      JobContext job,
      long referenceFingerprint,
      IntSupplier promotionWaiter) {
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
   * @param hedges whether a worker that is late may move
   */
  record PartJob<R extends MessageLite>(
      Parser<R> parser, BinaryOperator<R> combiner, boolean isReplayable, boolean hedges) {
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
      ScratchDirectory scratchDirectory,
      WorkBalancer balancer) {
    this.scheduler = scheduler;
    this.client = client;
    this.host = host;
    this.memoryBudgetBytes = memoryBudgetBytes;
    this.scratchDirectory = scratchDirectory;
    this.balancer = balancer;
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

  /** Calls {@code reader} on this node's {@link LedShards}. */
  <R> R readShards(JobContext job, TableInput input, Function<WorkerInput, R> reader) {
    int columnCount = input.getSchema().getColumnNamesCount();
    try (var shards =
        new LedShards(host, job, shard -> shard.openSnapshot(input.getView(), columnCount))) {
      return readUnderLease(List.of(), () -> readOwnShare(job, input, shards.openParts(), reader));
    }
  }

  /** Calls {@code reader} on {@code parts}, as this node's only worker. */
  <R> R readOwnShare(
      JobContext job, TableInput input, List<Part> parts, Function<WorkerInput, R> reader) {
    var share = new WorkerShare(job.exchange(), parts);
    return readShare(
        job, input, share, readRules(input, job.exchange()), memoryBudgetBytes, () -> 0, reader);
  }

  static long estimateRowCount(List<Part> parts) {
    return parts.stream().mapToLong(part -> part.snapshot().estimateRowCount()).sum();
  }

  /** Calls {@code reader} with the job's assigned shards, which need not be led by this node. */
  <R> R openAssignedShards(JobContext job, TableInput input, Function<List<Part>, R> reader) {
    return readUnderLease(
        job.shards(), () -> reader.apply(openShards(job, job.shards(), input.getView())));
  }

  /** See {@link WorkBalancer#surveyParts}. */
  PartSurvey surveyParts(JobContext job, List<PartCopy> copies, boolean isLarge) {
    return balancer.surveyParts(job, copies, isLarge, memoryBudgetBytes);
  }

  /** See {@link WorkBalancer#surveyPartsIfAny}. */
  Optional<PartSurvey> surveyPartsIfAny(JobContext job, List<PartCopy> copies, boolean isLarge) {
    return balancer.surveyPartsIfAny(job, copies, isLarge, memoryBudgetBytes);
  }

  /**
   * Calls {@code reader} on a logical worker for each part that this node runs, and returns the
   * combination of all nodes' results, unless it runs none. Every worker calls it.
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
    // Another attempt of a small job costs less than its logs.
    boolean isReplayable = partJob.isReplayable && placement.getSurvey().isLarge();
    if (localParts.isEmpty() && !isReplayable) {
      return Optional.empty();
    }
    // The node reports the phases of its first worker that has not been replaced.
    Set<Integer> timedParts =
        new ConcurrentSkipListSet<>(Lists.transform(localParts, PartDescriptor::getNumber));
    Function<LogicalWorker, R> worker =
        exchange -> {
          PartDescriptor part = placement.getPart(exchange.getWorkerIndex());
          List<Part> shards =
              openShards(job, part.getShardsList(), input.getView()).stream()
                  .map(shard -> isReplayable ? shard.withCommonOrder() : shard)
                  .toList();
          return readShare(
              job.withPhaseFilter(() -> Iterables.getFirst(timedParts, -1) == part.getNumber()),
              input,
              new WorkerShare(placement.weightKeys(exchange), shards),
              rules,
              placement.computeBudgetBytes(part),
              exchange::awaitPromotion,
              local -> reader.apply(part, local));
        };
    long logBytes = client.getEnvironment().memory().getHeapBytes() / LOG_HEAP_DIVISOR;
    ScratchDirectory.Space logSpace = scratchDirectory.openOptionalSpace();
    LogLimits logLimits = isReplayable ? new LogLimits(logBytes, logSpace) : LogLimits.NONE;
    try {
      WorkerPlan plan = balancer.planWorkers(job, placement, logLimits, partJob.hedges);
      Function<LogicalWorker, byte[]> function =
          exchange -> {
            try {
              return readUnderLease(
                      placement.getPart(exchange.getWorkerIndex()).getShardsList(),
                      () -> worker.apply(exchange))
                  .toByteArray();
            } catch (RuntimeException failure) {
              timedParts.remove(exchange.getWorkerIndex());
              throw failure;
            }
          };
      Supplier<byte[]> rounds =
          () -> hosts.runLogicalWorkers(plan, function, partJob::combineResults);
      // All nodes of a large pass wait for this task in each round.
      byte[] result = isReplayable ? scheduler.callInForeground("rounds", rounds) : rounds.get();
      return Optional.of(partJob.parseResult(result));
    } finally {
      scheduler.startDetachedTask("free-scratch", logSpace::close);
    }
  }

  private List<Part> openShards(JobContext job, List<Integer> shardNumbers, ViewSelector view) {
    List<CompletableFuture<Part>> parts = new ArrayList<>();
    for (int number : shardNumbers) {
      LocalShard shard = host.getLocalShard(number);
      parts.add(
          shard
              .openLocalSnapshot(view, MARKER_TIMEOUT)
              .thenApply(snapshot -> new Part(number, shard, snapshot)));
    }
    return job.cancellation().awaitAll(parts);
  }

  private JobRules readRules(TableInput input, NetworkExchange exchange) {
    return JobRules.readRules(client, input, Schemas.fromMessage(input.getSchema()), exchange);
  }

  /** A damaged block or scratch file replaces the result or the exception of {@code reader}. */
  private <R> R readShare(
      JobContext job,
      TableInput input,
      WorkerShare share,
      JobRules rules,
      long budgetBytes,
      IntSupplier promotionWaiter,
      Function<WorkerInput, R> reader) {
    ScratchDirectory.Space scratchSpace = scratchDirectory.openSpace();
    try {
      WorkerContext context = openContext(job, input, share, rules, budgetBytes, scratchSpace);
      R result =
          reader.apply(
              new WorkerInput(context, share, job, rules.referenceFingerprint(), promotionWaiter));
      job.finishedShardListener().accept(share.parts().size());
      return result;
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

  /**
   * Keeps the directories of the shards and their files' mappings, and has a corrupt file that
   * {@code reader} encounters replaced.
   */
  private <R> R readUnderLease(List<Integer> shardNumbers, Supplier<R> reader) {
    List<Runnable> retentions = new ArrayList<>();
    try (var _ = host.openLease()) {
      shardNumbers.forEach(number -> retentions.add(host.getLocalShard(number).retainDirectory()));
      return reader.get();
    } catch (FdRepairException | InternalError failure) {
      host.reportReadFailure(failure);
      throw failure;
    } finally {
      retentions.forEach(Runnable::run);
    }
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
