package dev.fdrepair.server.balance;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.primitives.Bytes;
import com.google.protobuf.UnsafeByteOperations;
import dev.fdrepair.client.controller.ShardMap;
import dev.fdrepair.client.table.proto.ViewSelector;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.rpc.Messages;
import dev.fdrepair.rpc.exchange.NetworkExchange;
import dev.fdrepair.rpc.exchange.WorkerPlan;
import dev.fdrepair.server.balance.SpeedEstimator.Estimate;
import dev.fdrepair.server.balance.WorkerShare.Part;
import dev.fdrepair.server.job.JobContext;
import dev.fdrepair.server.pass.proto.PartCopy;
import dev.fdrepair.server.pass.proto.PartReports;
import dev.fdrepair.server.shard.LocalShard;
import dev.fdrepair.server.shard.ShardHost;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Finds out what this node's workers can read, and how fast they are. Thread-safe. */
public final class WorkBalancer {
  /** Longer than an election, after which a follower learns that the marker has committed. */
  private static final Duration REQUIRED_MARKER_TIMEOUT = Duration.ofSeconds(4);

  /** A follower that lags by more than this is no new secondary. */
  private static final Duration OPTIONAL_MARKER_TIMEOUT = Duration.ofMillis(300);

  private final Scheduler scheduler;
  private final ShardHost host;
  private final Supplier<ShardMap> shardMaps;
  private final SpeedEstimator estimator;

  public WorkBalancer(Scheduler scheduler, ShardHost host, Supplier<ShardMap> shardMaps) {
    this.scheduler = scheduler;
    this.host = host;
    this.shardMaps = shardMaps;
    estimator = new SpeedEstimator(scheduler::measureSpeed);
  }

  /** Opens {@code shards} at {@code view}, whole, for the worker with index {@code worker}. */
  public List<Part> openShards(
      JobContext job, List<Integer> shards, ViewSelector view, int worker) {
    return job.cancellation()
        .awaitAll(
            shards.stream()
                .map(shard -> openPart(shard, view, REQUIRED_MARKER_TIMEOUT, worker))
                .toList());
  }

  /**
   * Exchanges the reports from which the logical workers of an index are placed. Every worker calls
   * it.
   *
   * @param isBalanced whether this worker has enough work to estimate its speed
   */
  public PartSurvey surveyParts(JobContext job, List<PartCopy> copies, boolean isBalanced) {
    NetworkExchange exchange = job.exchange();
    Estimate estimate =
        isBalanced && exchange.getWorkerCount() > 1
            ? estimator.confirmSpeed(RelativeSpeeds.MIN_WORKER_SPEED)
            : Estimate.UNKNOWN;
    var report =
        PartReports.Report.newBuilder()
            .setProbeSpeed((float) estimate.probeSpeed())
            .setJobSpeed((float) estimate.jobSpeed())
            .setLatestProbeSpeed((float) estimator.getLatestProbeSpeed())
            .setIsWarm(estimate.isWarm())
            .addAllAssignedShards(job.shards())
            .addAllCopies(copies);
    int node = exchange.getNodeId(exchange.getWorkerIndex());
    for (int shard : Iterables.concat(job.shards(), host.listActiveShards(job.shardCount()))) {
      List<Integer> replicas = shardMaps.get().getReplicas(shard);
      report.putReplicaRanks(
          shard, replicas.contains(node) ? replicas.indexOf(node) : replicas.size());
    }
    byte[] reports =
        exchange.reduceAll(
            PartReports.newBuilder().addReports(report).build().toByteArray(), Bytes::concat);
    return new PartSurvey(
        Messages.parseMessage(PartReports.parser(), UnsafeByteOperations.unsafeWrap(reports))
            .getReportsList());
  }

  /** Returns the plan of this node's logical workers. See {@link WorkerPlan#maxLogBytes}. */
  public WorkerPlan planWorkers(JobContext job, PartPlacement placement, long maxLogBytes) {
    double minProbeSpeed = RelativeSpeeds.MIN_WORKER_SPEED * placement.getMedianProbeSpeed();
    return placement.createPlan(
        job.exchange(),
        maxLogBytes,
        () -> minProbeSpeed > 0 && estimator.isSlowerThan(minProbeSpeed));
  }

  /** Records the speed at which this node has run its parts, if it was probed before. */
  public void recordSpeed(PartPlacement placement, int hostIndex, double speed, boolean isPass) {
    Estimate estimate = placement.getEstimate(hostIndex);
    if (estimate.probeSpeed() > 0) {
      estimator.recordJob(estimate, speed, isPass);
    }
  }

  /** Records that this node has no work in a job. */
  public void recordMissedJob() {
    estimator.recordMissedJob();
  }

  /**
   * Opens the other local replicas at {@code view}, and exchanges the workers' reports. Every
   * worker calls it.
   *
   * @param assignedParts the shards that the coordinator has assigned to this worker
   * @param hasLargeShare whether this worker has enough work to estimate its speed
   */
  public ShareSelector surveyWorkers(
      JobContext job, ViewSelector view, List<Part> assignedParts, boolean hasLargeShare) {
    boolean isBalanced = job.exchange().getWorkerCount() > 1 && hasLargeShare;
    List<CompletableFuture<Optional<Part>>> openingParts =
        isBalanced ? openOtherParts(job, view) : List.of();
    Estimate estimate = isBalanced ? estimator.estimateSpeed() : Estimate.UNKNOWN;
    List<Part> otherParts =
        job.cancellation().awaitAll(openingParts).stream().flatMap(Optional::stream).toList();
    Map<Integer, Part> partsByShard = new LinkedHashMap<>();
    SortedMap<Integer, Long> rowCountsByShard = new TreeMap<>();
    for (Part part : assignedParts) {
      partsByShard.put(part.shardNumber(), part);
      rowCountsByShard.put(part.shardNumber(), part.snapshot().estimateRowCount());
    }
    otherParts.forEach(part -> partsByShard.put(part.shardNumber(), part));
    var report =
        new WorkerReport(
            estimate, rowCountsByShard, Lists.transform(otherParts, Part::shardNumber));
    return new ShareSelector(
        scheduler, estimator, job.exchange(), partsByShard, report.gatherReports(job.exchange()));
  }

  /** Probes this node, and starts to measure a job that has equal shares. */
  public SpeedMeter startMeter(JobContext job) {
    return new SpeedMeter(scheduler, estimator, job.exchange(), estimator.estimateSpeed(), 1);
  }

  private List<CompletableFuture<Optional<Part>>> openOtherParts(
      JobContext job, ViewSelector view) {
    int worker = job.exchange().getWorkerIndex();
    return host.listActiveShards(job.shardCount()).stream()
        .filter(shard -> !job.shards().contains(shard))
        .map(shard ->
            openPart(shard, view, OPTIONAL_MARKER_TIMEOUT, worker)
                .handle((part, _) -> Optional.ofNullable(part)))
        .toList();
  }

  private CompletableFuture<Part> openPart(
      int shardNumber, ViewSelector view, Duration timeout, int worker) {
    LocalShard shard = host.getLocalShard(shardNumber);
    return shard
        .openLocalSnapshot(view, timeout)
        .thenApply(snapshot -> new Part(shardNumber, shard, snapshot, worker));
  }
}
