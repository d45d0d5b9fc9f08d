package dev.fdrepair.server.balance;

import com.google.common.collect.Iterables;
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
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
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

  /** Below this share of the median speed, a worker costs more time than a retained index saves. */
  private static final double MIN_FIXED_SHARE_SPEED = 0.33;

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
   * @param fixedShare the share that the worker repeats if all workers of its job can, and none is
   *     very slow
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
    boolean isBalanced =
        job.exchange().getWorkerCount() > 1 && isWorthBalancing.test(assignedParts);
    List<CompletableFuture<Optional<Part>>> openingParts = List.of();
    if (isBalanced || (fixedShare != null && !fixedShare.matchesParts(assignedParts))) {
      assignedParts.forEach(part -> part.shard().updateFollowers());
      openingParts = openOtherParts(job, view);
    }
    double speed = isBalanced ? scheduler.measureSpeed(PROBE_DURATION) : 0;
    List<Part> otherParts =
        job.cancellation().awaitAll(openingParts).stream().flatMap(Optional::stream).toList();
    List<Part> fixedParts =
        fixedShare == null
            ? List.of()
            : fixedShare.selectParts(Iterables.concat(assignedParts, otherParts));
    WorkerReport report =
        WorkerReport.describeWorker(
            speed, assignedParts, otherParts, fixedParts.isEmpty() ? null : fixedShare);
    List<WorkerReport> reports = report.gatherReports(job.exchange());
    List<Integer> fixedWorkers = WorkerReport.findFixedWorkers(reports);
    if (!fixedWorkers.isEmpty() && hasStraggler(reports)) {
      // Giving up the fixed shares is expensive, and one probe can hit a short stall.
      reports =
          report
              .withSpeed(isBalanced ? Math.max(speed, scheduler.measureSpeed(PROBE_DURATION)) : 0)
              .gatherReports(job.exchange());
    }
    return fixedWorkers.isEmpty() || hasStraggler(reports)
        ? readBalancedShare(job, view, assignedParts, otherParts, reports, reader)
        : readFixedShare(job.exchange(), fixedWorkers, fixedParts, reader);
  }

  private static boolean hasStraggler(List<WorkerReport> reports) {
    double[] speeds = WorkerReport.sortMeasuredSpeeds(reports);
    return speeds.length > 0 && speeds[0] < MIN_FIXED_SHARE_SPEED * speeds[speeds.length / 2];
  }

  private static <R> Optional<R> readFixedShare(
      NetworkExchange exchange,
      List<Integer> workers,
      List<Part> parts,
      Function<WorkerShare, R> reader) {
    int worker = workers.indexOf(exchange.getWorkerIndex());
    if (worker < 0) {
      return Optional.empty();
    }
    exchange.retainWorkers(workers);
    List<Part> ownParts = parts.stream().map(part -> part.withPrimaryWorker(worker)).toList();
    return Optional.of(reader.apply(new WorkerShare(exchange, ownParts, false, true)));
  }

  private <R> Optional<R> readBalancedShare(
      JobContext job,
      ViewSelector view,
      List<Part> assignedParts,
      List<Part> otherParts,
      List<WorkerReport> reports,
      Function<WorkerShare, R> reader) {
    if (reports.stream().allMatch(report -> report.speed() == 0)) {
      return Optional.of(reader.apply(new WorkerShare(job.exchange(), assignedParts)));
    }
    var plan = new WorkPlan(reports);
    int worker = job.exchange().getWorkerIndex();
    double speed = reports.get(worker).speed();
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

  private CompletableFuture<Part> openPart(
      JobContext job, int shardNumber, ViewSelector view, Duration timeout) {
    LocalShard shard = host.getLocalShard(shardNumber);
    int worker = job.exchange().getWorkerIndex();
    return shard
        .awaitMarker(view, timeout)
        .thenApply(snapshot -> new Part(shardNumber, shard, snapshot, worker));
  }
}
