package dev.fdrepair.server.balance;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import dev.fdrepair.client.table.proto.ViewSelector;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.core.exchange.WeightedExchange;
import dev.fdrepair.core.memory.MemoryBudget;
import dev.fdrepair.rpc.exchange.NetworkExchange;
import dev.fdrepair.server.balance.WorkerShare.Part;
import dev.fdrepair.server.job.JobContext;
import dev.fdrepair.server.shard.LocalShard;
import dev.fdrepair.server.shard.ShardHost;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads a worker's share of the snapshot at an operation's marker. Thread-safe. */
public final class WorkBalancer {
  private static final Logger LOGGER = LoggerFactory.getLogger(WorkBalancer.class);

  /** Longer than the period in which Linux enforces a CPU quota. */
  private static final Duration PROBE_DURATION = Duration.ofMillis(150);

  /** Longer than an election, after which a follower learns that the marker has committed. */
  private static final Duration ASSIGNED_MARKER_TIMEOUT = Duration.ofSeconds(4);

  /** A follower that lags by more than this is no secondary. */
  private static final Duration OTHER_MARKER_TIMEOUT = Duration.ofMillis(300);

  private final Scheduler scheduler;
  private final ShardHost host;

  public WorkBalancer(Scheduler scheduler, ShardHost host) {
    this.scheduler = scheduler;
    this.host = host;
  }

  /**
   * Calls {@code reader}, unless this worker leaves the job. Every worker calls it. One that runs
   * out of memory with an increased share throws OVERLOADED, because equal shares may fit.
   *
   * @param fixedShare the share that the worker repeats if all workers of its job can
   * @param isWorthBalancing tests the shards that the coordinator has assigned to this worker
   */
  public <R> Optional<R> readShare(
      JobContext job,
      ViewSelector view,
      @Nullable FixedShare fixedShare,
      Predicate<List<Part>> isWorthBalancing,
      Function<WorkerShare, R> reader) {
    List<Part> assignedParts =
        job.cancellation()
            .awaitAll(
                job.shards().stream()
                    .map(shard -> openPart(job, shard, view, ASSIGNED_MARKER_TIMEOUT))
                    .toList());
    List<Part> fixedParts =
        fixedShare == null ? List.of() : openFixedParts(job, view, fixedShare, assignedParts);
    List<Integer> fixedWorkers =
        FixedShare.agreeOnWorkers(job.exchange(), fixedParts.isEmpty() ? null : fixedShare);
    if (fixedWorkers.isEmpty()) {
      return readBalancedShare(job, view, assignedParts, isWorthBalancing, reader);
    }
    int worker = fixedWorkers.indexOf(job.exchange().getWorkerIndex());
    if (worker < 0) {
      return Optional.empty();
    }
    job.exchange().retainWorkers(fixedWorkers);
    List<Part> parts = fixedParts.stream().map(part -> part.withPrimaryWorker(worker)).toList();
    return Optional.of(reader.apply(new WorkerShare(job.exchange(), parts, false, true)));
  }

  /**
   * Returns no part unless this node can read all shards of {@code share}, if only as a follower.
   */
  private List<Part> openFixedParts(
      JobContext job, ViewSelector view, FixedShare share, List<Part> assignedParts) {
    if (share.matchesParts(assignedParts)) {
      return assignedParts;
    }
    assignedParts.forEach(part -> part.shard().updateFollowers());
    List<Part> parts =
        Stream.concat(assignedParts.stream(), awaitParts(job, openOtherParts(job, view)).stream())
            .filter(part -> share.hasShard(part.shardNumber()))
            .toList();
    return share.matchesParts(parts) ? parts : List.of();
  }

  private <R> Optional<R> readBalancedShare(
      JobContext job,
      ViewSelector view,
      List<Part> assignedParts,
      Predicate<List<Part>> isWorthBalancing,
      Function<WorkerShare, R> reader) {
    double speed = 0;
    List<Part> otherParts = List.of();
    if (job.exchange().getWorkerCount() > 1 && isWorthBalancing.test(assignedParts)) {
      assignedParts.forEach(part -> part.shard().updateFollowers());
      List<CompletableFuture<Optional<Part>>> openingParts = openOtherParts(job, view);
      speed = scheduler.measureSpeed(PROBE_DURATION);
      otherParts = awaitParts(job, openingParts);
    }
    SortedMap<Integer, Long> rowCounts = new TreeMap<>();
    assignedParts.forEach(
        part -> rowCounts.put(part.shardNumber(), part.snapshot().estimateRowCount()));
    List<WorkerReport> reports =
        new WorkerReport(speed, rowCounts, Lists.transform(otherParts, Part::shardNumber))
            .gatherReports(job.exchange());
    if (reports.stream().allMatch(report -> report.speed() == 0)) {
      return Optional.of(reader.apply(new WorkerShare(job.exchange(), assignedParts)));
    }
    var plan = new WorkPlan(reports);
    int worker = job.exchange().getWorkerIndex();
    if (plan.getWeight(worker) == 0) {
      LOGGER.info(
          "Operation {}: this node has speed {} and reads no rows",
          view.getBeforeOperationId(),
          Math.round(speed));
      return Optional.empty();
    }
    try {
      WorkerShare share =
          applyPlan(plan, job.exchange(), Iterables.concat(assignedParts, otherParts));
      LOGGER.info(
          "Operation {}: this node has speed {} and weight {}%, and reads {} rows",
          view.getBeforeOperationId(),
          Math.round(speed),
          Math.round(100 * plan.getWeight(worker)),
          share.parts().stream().mapToLong(part -> part.snapshot().getRowCount()).sum());
      return Optional.of(reader.apply(share));
    } catch (FdRepairException failure) {
      if (MemoryBudget.isJobFailure(failure) && plan.hasIncreasedShare(worker)) {
        throw new FdRepairException(ErrorCode.OVERLOADED, failure.getMessage(), failure);
      }
      throw failure;
    }
  }

  private WorkerShare applyPlan(
      WorkPlan plan, NetworkExchange exchange, Iterable<Part> readableParts) {
    int worker = exchange.getWorkerIndex();
    List<Integer> remainingWorkers = plan.listRemainingWorkers();
    List<Part> parts = new ArrayList<>();
    for (Part part : readableParts) {
      int primary = plan.getWorkers(part.shardNumber()).getFirst();
      double rowShare = plan.getRowShare(part.shardNumber(), worker);
      Part plannedPart = part.withPrimaryWorker(remainingWorkers.indexOf(primary));
      if (primary == worker) {
        parts.add(plannedPart);
      } else if (rowShare > 0) {
        boolean startsAtEnd = plan.startsAtEnd(part.shardNumber(), worker);
        parts.add(plannedPart.withSnapshot(part.snapshot().selectSegments(rowShare, startsAtEnd)));
      }
    }
    exchange.retainWorkers(remainingWorkers);
    double[] weights = remainingWorkers.stream().mapToDouble(plan::getWeight).toArray();
    var share = new WorkerShare(new WeightedExchange(exchange, weights), parts);
    share.mergeOverlays(scheduler);
    return plan.hasSecondaries() ? new ShardSplitter(share, plan).splitShards() : share;
  }

  private List<CompletableFuture<Optional<Part>>> openOtherParts(
      JobContext job, ViewSelector view) {
    return host.listActiveShards().stream()
        .filter(shard -> !job.shards().contains(shard))
        .map(shard ->
            openPart(job, shard, view, OTHER_MARKER_TIMEOUT)
                .handle((part, _) -> Optional.ofNullable(part)))
        .toList();
  }

  private static List<Part> awaitParts(
      JobContext job, List<CompletableFuture<Optional<Part>>> parts) {
    return job.cancellation().awaitAll(parts).stream().flatMap(Optional::stream).toList();
  }

  private CompletableFuture<Part> openPart(
      JobContext job, int shardNumber, ViewSelector view, Duration timeout) {
    LocalShard shard = host.getLocalShard(shardNumber);
    int worker = job.exchange().getWorkerIndex();
    return shard
        .awaitMarker(view, timeout)
        .thenApply(snapshot -> new Part(shardNumber, shard, snapshot, worker));
  }
}
