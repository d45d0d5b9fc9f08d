package dev.fdrepair.server.balance;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.primitives.ImmutableDoubleArray;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.core.exchange.Exchange;
import dev.fdrepair.core.exchange.WeightedExchange;
import dev.fdrepair.rpc.exchange.NetworkExchange;
import dev.fdrepair.server.balance.WorkerReport.FixedShareReport;
import dev.fdrepair.server.balance.WorkerShare.Layout;
import dev.fdrepair.server.balance.WorkerShare.Part;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntToDoubleFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The reports of a job's workers, from which all of them select either their fixed shares or new
 * ones. The queries have the same results on all workers. The worker's task owns it.
 */
public final class ShareSelector {
  private static final Logger LOGGER = LoggerFactory.getLogger(ShareSelector.class);

  /** Fixed shares that take at most this much longer than new ones are within the noise. */
  private static final double MAX_TOLERATED_SLOWDOWN = 1.2;

  /**
   * Fixed shares are outdated once their age times their excess time reaches this: after 10 minutes
   * if they take 1.2 times as long as new ones, and after 40 s if they take 4 times as long.
   */
  private static final double MAX_EXCESS_SECONDS = 120;

  private final Scheduler scheduler;
  private final SpeedEstimator estimator;
  private final NetworkExchange exchange;
  private final int worker;
  private final Map<Integer, Part> partsByShard;
  private final @Nullable FixedShare fixedShare;
  private final List<WorkerReport> reports;
  private final double[] speeds;

  /** The workers of an earlier job, ascending, if all of them can repeat their shares. */
  private final List<Integer> fixedWorkers;

  ShareSelector(
      Scheduler scheduler,
      SpeedEstimator estimator,
      NetworkExchange exchange,
      Map<Integer, Part> partsByShard,
      @Nullable FixedShare fixedShare,
      List<WorkerReport> reports) {
    this.scheduler = scheduler;
    this.estimator = estimator;
    this.exchange = exchange;
    this.partsByShard = partsByShard;
    this.fixedShare = fixedShare;
    this.reports = reports;
    worker = exchange.getWorkerIndex();
    speeds = RelativeSpeeds.computeSpeeds(Lists.transform(reports, WorkerReport::estimate));
    fixedWorkers = findFixedWorkers(reports);
  }

  public boolean hasFixedShares() {
    return !fixedWorkers.isEmpty();
  }

  /** Returns the time of the slowest fixed share. An equal share at the median speed takes 1. */
  public double estimateFixedTime() {
    return estimateTime(fixedWorkers, index -> reports.get(index).fixedShare().load());
  }

  /** Whether new shares would be enough faster to repeat the job of the fixed ones. */
  public boolean areFixedSharesOutdated() {
    if (!hasProbes()) {
      return false;
    }
    var plan = new WorkPlan(reports, speeds);
    double slowdown =
        estimateFixedTime() / estimateTime(plan.listRemainingWorkers(), plan::computeLoad);
    double ageSeconds = reports.get(fixedWorkers.getFirst()).fixedShare().ageSeconds();
    return slowdown > MAX_TOLERATED_SLOWDOWN && (slowdown - 1) * ageSeconds > MAX_EXCESS_SECONDS;
  }

  /** Returns nothing if this worker had no share in the earlier job. Every worker calls it. */
  public Optional<WorkerShare> selectFixedShare() {
    if (!fixedWorkers.contains(worker)) {
      return Optional.empty();
    }
    FixedShare share = requireNonNull(fixedShare);
    List<Part> parts = new ArrayList<>();
    Map<Integer, Map<String, BitSet>> requestsByShard = new TreeMap<>();
    for (FixedShare.Part part : share.parts()) {
      parts.add(getPart(part.shardNumber()).withPrimaryWorker(part.primaryWorker()));
      if (fixedWorkers.get(part.primaryWorker()) != worker) {
        requestsByShard.put(part.shardNumber(), part.snapshot().listDurableRows());
      }
    }
    return Optional.of(createShare(fixedWorkers, parts, requestsByShard, share.layout(), true));
  }

  /** Returns nothing if this worker leaves the job. Every worker calls it. */
  public Optional<WorkerShare> selectNewShare() {
    if (!hasProbes()) {
      Map<Integer, Long> assignedShards = reports.get(worker).rowCountsByShard();
      return Optional.of(
          new WorkerShare(
              exchange,
              partsByShard.values().stream()
                  .filter(part -> assignedShards.containsKey(part.shardNumber()))
                  .toList()));
    }
    var plan = new WorkPlan(reports, speeds);
    LOGGER.info(
        "This node has an estimated speed of %.2f, and takes a load of %.2f"
            .formatted(speeds[worker], plan.computeLoad(worker)));
    if (plan.getWeight(worker) == 0) {
      estimator.recordMissedJob();
      return Optional.empty();
    }
    return Optional.of(applyPlan(plan));
  }

  /** Starts to measure the work on {@code share}, unless the job is too small for probes. */
  public Optional<SpeedMeter> startMeter(WorkerShare share) {
    return hasProbes()
        ? Optional.of(
            new SpeedMeter(
                scheduler,
                estimator,
                exchange,
                reports.get(worker).estimate(),
                share.layout().load()))
        : Optional.empty();
  }

  private WorkerShare applyPlan(WorkPlan plan) {
    List<Integer> workers = plan.listRemainingWorkers();
    List<Part> parts = new ArrayList<>();
    Map<Integer, Map<String, BitSet>> requestsByShard = new TreeMap<>();
    partsByShard.forEach((shard, part) -> {
      int primary = plan.getWorkers(shard).getFirst();
      double rowShare = plan.getRowShare(shard, worker);
      if (primary == worker || rowShare > 0) {
        parts.add(part.withPrimaryWorker(workers.indexOf(primary)));
      }
      if (primary != worker && rowShare > 0) {
        requestsByShard.put(
            shard,
            ShardSplitter.chooseRows(
                part.snapshot().listBaseRows(), rowShare, plan.startsAtEnd(shard, worker)));
      }
    });
    var weights = ImmutableDoubleArray.copyOf(workers.stream().mapToDouble(plan::getWeight));
    var layout =
        new Layout(
            weights.stream().allMatch(weight -> weight == 1) ? ImmutableDoubleArray.of() : weights,
            plan.hasSecondaries(),
            plan.computeLoad(worker),
            plan.hasIncreasedShare(worker));
    return createShare(workers, parts, requestsByShard, layout, false);
  }

  private WorkerShare createShare(
      List<Integer> workers,
      List<Part> parts,
      Map<Integer, Map<String, BitSet>> requestsByShard,
      Layout layout,
      boolean isFixed) {
    exchange.retainWorkers(workers, speeds);
    Exchange keyOwners =
        layout.keyWeights().isEmpty()
            ? exchange
            : new WeightedExchange(exchange, layout.keyWeights().toArray());
    var share = new WorkerShare(keyOwners, parts, layout, isFixed);
    return layout.hasSecondaries()
        ? new ShardSplitter(share).splitShards(scheduler, requestsByShard)
        : share;
  }

  private boolean hasProbes() {
    return reports.stream().anyMatch(report -> report.estimate().probeSpeed() > 0);
  }

  private double estimateTime(List<Integer> workers, IntToDoubleFunction loads) {
    return workers.stream()
        .mapToDouble(index -> loads.applyAsDouble(index) / speeds[index])
        .max()
        .orElseThrow();
  }

  private Part getPart(int shard) {
    return requireNonNull(partsByShard.get(shard));
  }

  private static List<Integer> findFixedWorkers(List<WorkerReport> reports) {
    ListMultimap<Long, Integer> workersByJob = ArrayListMultimap.create();
    for (int index = 0; index < reports.size(); index++) {
      FixedShareReport share = reports.get(index).fixedShare();
      List<Integer> workers = workersByJob.get(share.jobId());
      workers.add(index);
      if (workers.size() == share.workerCount()) {
        return coversAllShards(reports, workers) ? List.copyOf(workers) : List.of();
      }
    }
    return List.of();
  }

  /** The table may have gained a shard since the earlier job. */
  private static boolean coversAllShards(List<WorkerReport> reports, List<Integer> workers) {
    Set<Integer> fixedShards = new HashSet<>();
    workers.forEach(index -> fixedShards.addAll(reports.get(index).fixedShare().shards()));
    return reports.stream()
        .allMatch(report -> fixedShards.containsAll(report.rowCountsByShard().keySet()));
  }
}
