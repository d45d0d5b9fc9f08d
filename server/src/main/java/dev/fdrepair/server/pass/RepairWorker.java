package dev.fdrepair.server.pass;

import com.google.common.base.Ascii;
import dev.fdrepair.client.admin.proto.PassOptions;
import dev.fdrepair.client.admin.proto.PassStatistics;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.repair.RepairOptions;
import dev.fdrepair.repair.RepairResult;
import dev.fdrepair.repair.WorkerContext;
import dev.fdrepair.repair.count.CountPlan;
import dev.fdrepair.repair.count.RecheckException;
import dev.fdrepair.repair.pass.RepairPass;
import dev.fdrepair.repair.table.TouchedCells;
import dev.fdrepair.server.balance.FixedShare;
import dev.fdrepair.server.balance.ShareSelector;
import dev.fdrepair.server.balance.WorkBalancer;
import dev.fdrepair.server.balance.WorkerShare;
import dev.fdrepair.server.controller.Cancellation;
import dev.fdrepair.server.job.JobContext;
import dev.fdrepair.server.job.JobType;
import dev.fdrepair.server.job.WorkerService;
import dev.fdrepair.server.pass.proto.RepairParameters;
import java.util.List;
import java.util.Optional;
import java.util.OptionalDouble;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One node's part of one repair attempt: computes its shards' patches and stages them. */
public final class RepairWorker {
  private static final Logger LOGGER = LoggerFactory.getLogger(RepairWorker.class);

  static final JobType<RepairParameters, PassStatistics> JOB =
      new JobType<>(
          "repair", RepairParameters.parser(), PassStatistics.parser(), JobType.Kind.ANY_REPLICA);

  /**
   * If the slowest fixed share takes longer than this many equal shares at the median speed, it
   * costs more time than the retained index saves.
   */
  private static final double MAX_FIXED_TIME = 3;

  private RepairWorker() {}

  public static void registerFunction(
      WorkerService workers,
      LocalSnapshots snapshots,
      RetainedIndexStore indexes,
      PatchStager stager) {
    workers.registerFunction(
        JOB,
        (job, parameters) ->
            indexes.borrowIndex(
                parameters.getInput(),
                lease -> {
                  Optional<IndexEntry> index =
                      lease
                          .findEntry()
                          .filter(entry -> allowsIndex(parameters.getOptions(), entry));
                  return snapshots.readBalancedShare(
                      job,
                      parameters.getInput(),
                      parts -> createRequest(parameters, job, parts, index),
                      RepairWorker::selectShare,
                      input ->
                          repairShards(
                              parameters,
                              input,
                              index.filter(_ -> input.share().isFixed()),
                              stager));
                }));
  }

  private static boolean allowsIndex(PassOptions options, IndexEntry entry) {
    return !options.getFull()
        && (entry.getShare().layout().isEqual()
            || EngineOptions.findBalanceChoice(options).orElse(true));
  }

  /** Opening the followers' rows would be most of the cost of a small scheduled pass. */
  private static WorkBalancer.Request createRequest(
      RepairParameters parameters,
      JobContext job,
      List<WorkerShare.Part> parts,
      Optional<IndexEntry> index) {
    Optional<FixedShare> share =
        index
            .map(IndexEntry::getShare)
            .filter(fixed ->
                fixed.layout().isEqual()
                    || !parameters.getIsScheduled()
                    || !BaselineChanges.hasFewChanges(parameters, parts, job));
    return new WorkBalancer.Request(
        share.orElse(null),
        isWorthBalancing(parameters, parts, job.cancellation()),
        OptionalDouble.of(MAX_FIXED_TIME));
  }

  private static Optional<WorkerShare> selectShare(ShareSelector selector) {
    return selector.hasFixedShares() && selector.estimateFixedTime() <= MAX_FIXED_TIME
        ? selector.selectFixedShare()
        : selector.selectNewShare();
  }

  private static boolean isWorthBalancing(
      RepairParameters parameters, List<WorkerShare.Part> parts, Cancellation cancellation) {
    return EngineOptions.findBalanceChoice(parameters.getOptions())
        .orElseGet(() ->
            BaselineChanges.estimateEquivalentRowCount(parameters, parts, cancellation)
                >= LocalSnapshots.MIN_BALANCED_ROW_COUNT);
  }

  private static PassStatistics repairShards(
      RepairParameters parameters,
      LocalSnapshots.WorkerInput input,
      Optional<IndexEntry> index,
      PatchStager stager) {
    WorkerContext context = input.context();
    RepairOptions options =
        EngineOptions.createOptions(
                parameters.getOptions(),
                parameters.getInput().getSeed(),
                context.memoryBudgetBytes())
            .withGuardedRules(parameters.getInput().getGuardedRulesList());
    TouchedCells touchedCells = BaselineChanges.findTouchedCells(parameters, input).orElse(null);
    if (touchedCells == null) {
      input.prepareFullExchange();
    }
    PatchStager.Staging staging = stager.createStaging(parameters, input);
    RepairResult result =
        index
            .map(entry -> runIndexedPass(context, options, touchedCells, entry, staging))
            .orElseGet(() ->
                RepairPass.runPass(context, options, touchedCells, null, staging::stageResult));
    input.meter().ifPresent(meter -> meter.recordSpeed(/* isPass= */ true));
    PassStatistics.Builder statistics = staging.awaitStatistics();
    if (context.exchange().getWorkerIndex() == 0) {
      statistics.addAllSuspectedFalseRules(result.suspectedRules());
    }
    return statistics
        .setIncremental(result.plan() != CountPlan.FULL)
        .setPlan(Ascii.toLowerCase(result.plan().name()))
        .setReferenceFingerprint(input.referenceFingerprint())
        .build();
  }

  /**
   * Throws CORRUPT_DATA if the index is damaged or the recheck fails, so that the index is released
   * and the next attempt runs without it.
   */
  private static RepairResult runIndexedPass(
      WorkerContext context,
      RepairOptions options,
      @Nullable TouchedCells touchedCells,
      IndexEntry index,
      PatchStager.Staging staging) {
    boolean isIndexRead = true;
    try {
      RepairResult result =
          RepairPass.runPass(
              context, options, touchedCells, index.getIndex(context), staging::stageResult);
      isIndexRead = result.plan() == CountPlan.INDEXED;
      return result;
    } catch (RecheckException failure) {
      String message = "a pass with a retained index failed its recheck";
      LOGGER.error(message);
      throw new FdRepairException(ErrorCode.CORRUPT_DATA, message, failure);
    } finally {
      if (isIndexRead) {
        index.verifyReads();
      }
    }
  }
}
