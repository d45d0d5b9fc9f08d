package dev.fdrepair.server.balance;

import com.google.common.collect.Iterables;
import com.google.common.primitives.Bytes;
import com.google.protobuf.UnsafeByteOperations;
import dev.fdrepair.client.controller.ShardMap;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.rpc.Messages;
import dev.fdrepair.rpc.exchange.NetworkExchange;
import dev.fdrepair.rpc.exchange.WorkerPlan;
import dev.fdrepair.server.job.JobContext;
import dev.fdrepair.server.job.Slowdown;
import dev.fdrepair.server.pass.proto.PartCopy;
import dev.fdrepair.server.pass.proto.PartReports;
import dev.fdrepair.server.shard.ShardHost;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;

/** Finds out what a job's nodes can read, and whether any is very slow. Thread-safe. */
public final class WorkBalancer {
  private static final Duration SHORT_PROBE_DURATION = Duration.ofMillis(20);

  /** Longer than the period in which Linux enforces a CPU quota. */
  private static final Duration PROBE_DURATION = Duration.ofMillis(120);

  private static final int START_PROBE_COUNT = 2;

  private final Scheduler scheduler;
  private final ShardHost host;
  private final Supplier<ShardMap> shardMaps;
  private final Slowdown slowdown;
  private volatile boolean hasRunLargePass;

  public WorkBalancer(
      Scheduler scheduler, ShardHost host, Supplier<ShardMap> shardMaps, Slowdown slowdown) {
    this.scheduler = scheduler;
    this.host = host;
    this.shardMaps = shardMaps;
    this.slowdown = slowdown;
  }

  /**
   * Exchanges the reports from which logical workers are placed. Every worker calls it.
   *
   * @param isLarge whether this node has enough work to probe its speed
   */
  public PartSurvey surveyParts(JobContext job, List<PartCopy> copies, boolean isLarge) {
    NetworkExchange exchange = job.exchange();
    var report =
        PartReports.Report.newBuilder()
            .addAllAssignedShards(job.shards())
            .addAllCopies(copies)
            .setSlowdownFactor((float) slowdown.getFactor());
    if (isLarge && exchange.getWorkerCount() > 1) {
      report.setProbeSpeed((float) scheduler.measureSpeed(SHORT_PROBE_DURATION));
      report.setHasRunLargePass(hasRunLargePass).setIsWarmingUp(slowdown.isWarmingUp());
    }
    int node = exchange.getNodeId(exchange.getWorkerIndex());
    for (int shard : Iterables.concat(job.shards(), host.listActiveShards(job.shardCount()))) {
      List<Integer> replicas = shardMaps.get().getReplicas(shard);
      report.putReplicaRanks(
          shard, replicas.contains(node) ? replicas.indexOf(node) : replicas.size());
    }
    PartSurvey survey = gatherReports(exchange, report);
    if (!survey.hasSlowHost()) {
      return survey;
    }
    // In a large cluster, some node always stalls during a short probe.
    if (survey.isSlow(report.getProbeSpeed())) {
      report.setProbeSpeed((float) confirmSlowProbe(survey, START_PROBE_COUNT));
    }
    return gatherReports(exchange, report);
  }

  /** Returns the plan of this node's logical workers. */
  public WorkerPlan planWorkers(
      JobContext job, PartPlacement placement, WorkerPlan.LogLimits logLimits, boolean hedges) {
    hasRunLargePass |= !logLimits.equals(WorkerPlan.LogLimits.NONE);
    return placement.createPlan(job.exchange(), logLimits, hedges);
  }

  /** Returns a speed that is low only if {@code probeCount} long probes in a row are. */
  private double confirmSlowProbe(PartSurvey survey, int probeCount) {
    double speed = scheduler.measureSpeed(PROBE_DURATION);
    return probeCount > 1 && survey.isSlow(speed)
        ? Math.max(speed, confirmSlowProbe(survey, probeCount - 1))
        : speed;
  }

  private static PartSurvey gatherReports(
      NetworkExchange exchange, PartReports.Report.Builder report) {
    byte[] reports =
        exchange.reduceForSetup(
            PartReports.newBuilder().addReports(report).build().toByteArray(), Bytes::concat);
    return new PartSurvey(
        Messages.parseMessage(PartReports.parser(), UnsafeByteOperations.unsafeWrap(reports))
            .getReportsList());
  }
}
