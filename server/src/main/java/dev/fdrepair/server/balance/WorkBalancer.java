package dev.fdrepair.server.balance;

import com.google.common.collect.Lists;
import dev.fdrepair.client.table.proto.ViewSelector;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.server.balance.SpeedEstimator.Estimate;
import dev.fdrepair.server.balance.WorkerReport.FixedShareReport;
import dev.fdrepair.server.balance.WorkerShare.Part;
import dev.fdrepair.server.job.JobContext;
import dev.fdrepair.server.shard.LocalShard;
import dev.fdrepair.server.shard.ShardHost;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Finds out what this node's workers can read, and how fast they are. Thread-safe. */
public final class WorkBalancer {
  /** Longer than an election, after which a follower learns that the marker has committed. */
  private static final Duration REQUIRED_MARKER_TIMEOUT = Duration.ofSeconds(4);

  /** A follower that lags by more than this is no new secondary. */
  private static final Duration OPTIONAL_MARKER_TIMEOUT = Duration.ofMillis(300);

  private final Scheduler scheduler;
  private final ShardHost host;
  private final SpeedEstimator estimator;

  /**
   * What one worker proposes.
   *
   * @param fixedShare its share in an earlier job, if it offers to repeat that
   * @param isBalanced whether it has enough work to estimate its speed
   * @param maxFixedTime if present, the job repeats fixed shares up to this {@linkplain
   *     ShareSelector#estimateFixedTime time}, so that it needs no exact speed
   */
  public record Request(
      @Nullable FixedShare fixedShare, boolean isBalanced, OptionalDouble maxFixedTime) {
    public Request(@Nullable FixedShare fixedShare, boolean isBalanced) {
      this(fixedShare, isBalanced, OptionalDouble.empty());
    }
  }

  public WorkBalancer(Scheduler scheduler, ShardHost host) {
    this.scheduler = scheduler;
    this.host = host;
    estimator = new SpeedEstimator(scheduler::measureSpeed);
  }

  /**
   * Opens the local replicas at {@code view}, and exchanges the workers' reports. Every worker
   * calls it.
   *
   * @param requestFactory receives the shards that the coordinator has assigned to this worker
   */
  public ShareSelector surveyWorkers(
      JobContext job, ViewSelector view, Function<List<Part>, Request> requestFactory) {
    List<Part> assignedParts =
        job.cancellation()
            .awaitAll(
                job.shards().stream()
                    .map(shard -> openPart(job, shard, view, REQUIRED_MARKER_TIMEOUT))
                    .toList());
    assignedParts.forEach(part -> part.shard().updateFollowers());
    Request request = requestFactory.apply(assignedParts);
    FixedShare fixedShare = request.fixedShare();
    boolean isBalanced = job.exchange().getWorkerCount() > 1 && request.isBalanced();
    List<CompletableFuture<Optional<Part>>> openingParts =
        openOtherParts(job, view, fixedShare, isBalanced);
    Estimate estimate = isBalanced ? estimateSpeed(request) : Estimate.UNKNOWN;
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
            estimate,
            rowCountsByShard,
            Lists.transform(otherParts, Part::shardNumber),
            fixedShare != null
                    && fixedShare.parts().stream()
                        .allMatch(part -> partsByShard.containsKey(part.shardNumber()))
                ? describeShare(fixedShare)
                : FixedShareReport.NONE);
    return new ShareSelector(
        scheduler,
        estimator,
        job.exchange(),
        partsByShard,
        fixedShare,
        report.gatherReports(job.exchange()));
  }

  /** Probes this node, and starts to measure a job that has equal shares. */
  public SpeedMeter startMeter(JobContext job) {
    return new SpeedMeter(scheduler, estimator, job.exchange(), estimator.estimateSpeed(), 1);
  }

  private Estimate estimateSpeed(Request request) {
    FixedShare share = request.fixedShare();
    return share == null || request.maxFixedTime().isEmpty()
        ? estimator.estimateSpeed()
        : estimator.confirmSpeed(share.layout().load() / request.maxFixedTime().getAsDouble());
  }

  private FixedShareReport describeShare(FixedShare share) {
    return new FixedShareReport(
        share.jobId(),
        share.workerCount(),
        Lists.transform(share.parts(), FixedShare.Part::shardNumber),
        share.layout().load(),
        (scheduler.getNanoTime() - share.endNanos()) / 1e9);
  }

  private List<CompletableFuture<Optional<Part>>> openOtherParts(
      JobContext job, ViewSelector view, @Nullable FixedShare fixedShare, boolean isBalanced) {
    List<CompletableFuture<Optional<Part>>> parts = new ArrayList<>();
    for (int shard : host.listActiveShards()) {
      boolean isRequired = fixedShare != null && fixedShare.hasShard(shard);
      if (!job.shards().contains(shard) && (isRequired || isBalanced)) {
        parts.add(
            openPart(
                    job,
                    shard,
                    view,
                    isRequired ? REQUIRED_MARKER_TIMEOUT : OPTIONAL_MARKER_TIMEOUT)
                .handle((part, _) -> Optional.ofNullable(part)));
      }
    }
    return parts;
  }

  private CompletableFuture<Part> openPart(
      JobContext job, int shardNumber, ViewSelector view, Duration timeout) {
    LocalShard shard = host.getLocalShard(shardNumber);
    int worker = job.exchange().getWorkerIndex();
    return shard
        .openLocalSnapshot(view, timeout)
        .thenApply(snapshot -> new Part(shardNumber, shard, snapshot, worker));
  }
}
