package dev.fdrepair.server.balance;

import com.google.common.collect.Lists;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.core.exchange.Exchange;
import dev.fdrepair.core.exchange.WeightedExchange;
import dev.fdrepair.rpc.exchange.NetworkExchange;
import dev.fdrepair.server.balance.WorkerShare.Layout;
import dev.fdrepair.server.balance.WorkerShare.Part;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The reports of a job's workers, from which all of them select their shares. The worker's task
 * owns it.
 */
public final class ShareSelector {
  private static final Logger LOGGER = LoggerFactory.getLogger(ShareSelector.class);

  private final Scheduler scheduler;
  private final SpeedEstimator estimator;
  private final NetworkExchange exchange;
  private final int worker;
  private final Map<Integer, Part> partsByShard;
  private final List<WorkerReport> reports;
  private final double[] speeds;

  ShareSelector(
      Scheduler scheduler,
      SpeedEstimator estimator,
      NetworkExchange exchange,
      Map<Integer, Part> partsByShard,
      List<WorkerReport> reports) {
    this.scheduler = scheduler;
    this.estimator = estimator;
    this.exchange = exchange;
    this.partsByShard = partsByShard;
    this.reports = reports;
    worker = exchange.getWorkerIndex();
    speeds = RelativeSpeeds.computeSpeeds(Lists.transform(reports, WorkerReport::estimate));
  }

  /** Returns nothing if this worker leaves the job. Every worker calls it. */
  public Optional<WorkerShare> selectShare() {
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
    exchange.retainWorkers(workers, speeds);
    double[] weights = workers.stream().mapToDouble(plan::getWeight).toArray();
    Exchange keyOwners =
        Arrays.stream(weights).allMatch(weight -> weight == 1)
            ? exchange
            : new WeightedExchange(exchange, weights);
    var layout =
        new Layout(plan.hasSecondaries(), plan.computeLoad(worker), plan.hasIncreasedShare(worker));
    var share = new WorkerShare(keyOwners, parts, layout);
    return layout.hasSecondaries()
        ? new ShardSplitter(share).splitShards(scheduler, requestsByShard)
        : share;
  }

  private boolean hasProbes() {
    return reports.stream().anyMatch(report -> report.estimate().probeSpeed() > 0);
  }
}
