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
import java.util.List;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.function.Supplier;

/** Finds out what a job's nodes can read, and which of them are slow. Thread-safe. */
public final class WorkBalancer {
  private final Scheduler scheduler;
  private final ShardHost host;
  private final Supplier<ShardMap> shardMaps;
  private final Slowdown slowdown;
  private final Supplier<OptionalDouble> availableCpuShare;
  private volatile boolean hasRunLargePass;

  public WorkBalancer(
      ShardHost host, Supplier<ShardMap> shardMaps, Slowdown slowdown, Scheduler scheduler) {
    this.scheduler = scheduler;
    this.host = host;
    this.shardMaps = shardMaps;
    this.slowdown = slowdown;
    availableCpuShare = scheduler.monitorAvailableCpu();
  }

  /**
   * Exchanges the reports from which logical workers are placed. Every worker calls it.
   *
   * @param isLarge whether this node has enough work for logical workers and their logs
   * @param budgetBytes the heap beyond which a job spills on this node
   */
  public PartSurvey surveyParts(
      JobContext job, List<PartCopy> copies, boolean isLarge, long budgetBytes) {
    return new PartSurvey(
        gatherReports(job, List.of(createReport(job, copies, isLarge, budgetBytes))));
  }

  /**
   * Like {@link #surveyParts}, but returns nothing unless a node has copies or is large. Every node
   * gets every report, so the others withhold theirs until they learn that they are needed.
   */
  public Optional<PartSurvey> surveyPartsIfAny(
      JobContext job, List<PartCopy> copies, boolean isLarge, long budgetBytes) {
    List<PartReports.Report> reports =
        gatherReports(
            job,
            isLarge || !copies.isEmpty()
                ? List.of(createReport(job, copies, isLarge, budgetBytes))
                : List.of());
    if (reports.isEmpty()) {
      return Optional.empty();
    }
    return Optional.of(
        reports.size() == job.exchange().getWorkerCount()
            ? new PartSurvey(reports)
            : surveyParts(job, copies, isLarge, budgetBytes));
  }

  private PartReports.Report createReport(
      JobContext job, List<PartCopy> copies, boolean isLarge, long budgetBytes) {
    NetworkExchange exchange = job.exchange();
    var report =
        PartReports.Report.newBuilder()
            .addAllAssignedShards(job.shards())
            .addAllCopies(copies)
            .setBudgetBytes(budgetBytes)
            .setLimitBytes(exchange.getMemory().getLimitBytes())
            .setAvailableBytes(exchange.getMemory().getAvailableBytes())
            .setParallelism(scheduler.getParallelism())
            .setComparesUsedShares(true)
            .setSlowdownFactor((float) slowdown.getFactor());
    if (isLarge && exchange.getWorkerCount() > 1) {
      report.setIsLarge(true).setAvailableCpuShare((float) availableCpuShare.get().orElse(0));
      report.setHasRunLargePass(hasRunLargePass).setIsWarmingUp(slowdown.isWarmingUp());
      report.setIsCold(slowdown.isCold() && !hasRunLargePass);
    }
    int node = exchange.getNodeId(exchange.getWorkerIndex());
    for (int shard : Iterables.concat(job.shards(), host.listActiveShards(job.shardCount()))) {
      List<Integer> replicas = shardMaps.get().getReplicas(shard);
      report.putReplicaRanks(
          shard, replicas.contains(node) ? replicas.indexOf(node) : replicas.size());
    }
    return report.build();
  }

  /** Returns the plan of this node's logical workers. */
  public WorkerPlan planWorkers(
      JobContext job, PartPlacement placement, WorkerPlan.LogLimits logLimits, boolean hedges) {
    hasRunLargePass |= !logLimits.equals(WorkerPlan.LogLimits.NONE);
    return placement.createPlan(job.exchange(), logLimits, hedges);
  }

  private static List<PartReports.Report> gatherReports(
      JobContext job, List<PartReports.Report> localReports) {
    byte[] reports =
        job.exchange()
            .reduceForSetup(
                PartReports.newBuilder().addAllReports(localReports).build().toByteArray(),
                Bytes::concat);
    return Messages.parseMessage(PartReports.parser(), UnsafeByteOperations.unsafeWrap(reports))
        .getReportsList();
  }
}
