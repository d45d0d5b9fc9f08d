package dev.fdrepair.server.pass;

import com.google.common.collect.EvictingQueue;
import com.google.common.collect.Iterables;
import com.google.common.collect.Queues;
import dev.fdrepair.client.admin.proto.Pass;
import dev.fdrepair.client.admin.proto.PassOptions;
import dev.fdrepair.client.admin.proto.PassStatistics;
import dev.fdrepair.client.controller.proto.Outcome;
import dev.fdrepair.client.controller.proto.TableDescriptor;
import dev.fdrepair.client.table.proto.ViewSelector;
import dev.fdrepair.core.ClusterVersion;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.Release;
import dev.fdrepair.server.controller.Controller;
import dev.fdrepair.server.controller.PassHistory;
import dev.fdrepair.server.controller.proto.OperationRecord;
import dev.fdrepair.server.job.JobAttempt;
import dev.fdrepair.server.job.JobCoordinator;
import dev.fdrepair.server.job.JobResult;
import dev.fdrepair.server.operation.Participants;
import dev.fdrepair.server.operation.Stager;
import dev.fdrepair.server.operation.StagingAttempt;
import dev.fdrepair.server.pass.proto.RepairParameters;
import dev.fdrepair.server.pass.proto.TableInput;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.random.RandomGenerator;

/** The coordinator's side of a repair attempt: runs the job and sums its workers' statistics. */
public final class RepairJobRunner implements Stager {
  /** Every pass withholds much the same decisions, so a frequent schedule must not store them. */
  private static final Duration MIN_WITHHELD_LISTING_INTERVAL = Duration.ofHours(1);

  private static final int MAX_OVERLOADED_OPERATIONS = 100;

  private final RandomGenerator random;
  private final Controller controller;
  private final JobCoordinator jobs;

  /** The operations whose attempts have one worker per node, because more did not fit in memory. */
  private final Queue<Long> overloadedOperationIds =
      Queues.synchronizedQueue(EvictingQueue.create(MAX_OVERLOADED_OPERATIONS));

  public RepairJobRunner(RandomGenerator random, Controller controller, JobCoordinator jobs) {
    this.controller = controller;
    this.random = random;
    this.jobs = jobs;
  }

  @Override
  public boolean runsWorkers() {
    return true;
  }

  @Override
  public boolean hasEmptyPatches(Stager.Result result) {
    return Release.getActiveVersion().stagesEmptyPatchesInPrepare()
        && result.statistics().getRewrites() == 0
        && result.statistics().getWithheldDecisions() == 0;
  }

  @Override
  public Stager.Result stageChange(StagingAttempt attempt) {
    var history = new PassHistory(attempt.table());
    PassOptions options = history.getPass(attempt.operation().getPassNumber()).getOptions();
    EngineOptions.checkPolicy(options, history);
    JobResult<PassStatistics> result = runJob(attempt, history, options);
    PassStatistics statistics =
        RewriteStatistics.sumWorkerStatistics(result.workerResults())
            .mergeFrom(result.statistics())
            .setDataVersion(ClusterVersion.LATEST.getNumber())
            .build();
    if (options.getDryRun()) {
      return new Stager.Result(Outcome.DRY_RUN, statistics, "");
    }
    String abortReason =
        String.join(
            "; ",
            Iterables.concat(
                statistics.getSuspectedFalseRulesList(), statistics.getLimitViolationsList()));
    if (!abortReason.isEmpty()) {
      return new Stager.Result(Outcome.ABORTED, statistics, abortReason);
    }
    return Stager.Result.forCommit(statistics);
  }

  private JobResult<PassStatistics> runJob(
      StagingAttempt attempt, PassHistory history, PassOptions options) {
    JobAttempt job = describeJobAttempt(attempt, options);
    long operationId = attempt.operation().getId();
    try {
      return attempt.isInherited()
          ? jobs.adoptJob(RepairWorker.JOB, job)
          : jobs.runJob(RepairWorker.JOB, createParameters(attempt, history, options), job);
    } catch (FdRepairException failure) {
      if (failure.getCode() == ErrorCode.OVERLOADED) {
        overloadedOperationIds.add(operationId);
      }
      throw failure;
    }
  }

  private int getShardCount(StagingAttempt attempt) {
    return controller.getShardMap().getShardCount(attempt.operation().getTable());
  }

  private JobAttempt describeJobAttempt(StagingAttempt attempt, PassOptions options) {
    return new JobAttempt(
        attempt.leadership(),
        attempt.operation().getId(),
        attempt.operation().getAttempt(),
        OptionalLong.of(attempt.operation().getTable().getTableId()),
        getShardCount(attempt),
        new JobAttempt.Availability(
            options.getRequireAllNodes(), Duration.ofMillis(options.getTimeoutMillis())),
        attempt.cancellation(),
        attempt.progressListener());
  }

  private RepairParameters createParameters(
      StagingAttempt attempt, PassHistory history, PassOptions options) {
    OperationRecord operation = attempt.operation();
    // A conflict that the baseline left may be decided differently once the table has changed.
    Optional<Pass> baseline =
        history
            .findBaseline()
            .filter(pass ->
                EngineOptions.allowsBroadcast(options)
                    && pass.getStatistics().getWithheldDecisions() == 0);
    TableDescriptor table = operation.getTable();
    var input =
        TableInput.newBuilder()
            .setView(
                ViewSelector.newBuilder()
                    .setTableId(table.getTableId())
                    .setBeforeOperationId(operation.getId())
                    .setShardCount(getShardCount(attempt)))
            .setSchema(table.getSchema())
            .setClusterVersion(Release.getActiveVersion().getNumber())
            .setPurgeOperationId(table.getPurgeOperationId())
            .setRulesText(history.getRules(operation.getPassNumber()).getText())
            .addAllGuardedRules(
                options.getMaxRewriteShare() < 1
                    ? GuardedRules.listRuleIndexes(
                        history.getRules(operation.getPassNumber()),
                        history,
                        controller,
                        attempt.cancellation())
                    : List.of())
            .setResolvedTable(history.table().getResolutionsCount() > 0 ? table.getName() : "")
            .setHasTrialRules(options.hasTrialRules())
            .setSeed(random.nextLong());
    return RepairParameters.newBuilder()
        .setInput(input)
        .setOperation(Participants.describeAttempt(operation))
        .setOptions(options)
        .setHasOneWorkerPerNode(overloadedOperationIds.contains(operation.getId()))
        .setBaselineOperationId(baseline.map(Pass::getOperationId).orElse(0L))
        .setBaselineReferenceFingerprint(
            baseline.map(pass -> pass.getStatistics().getReferenceFingerprint()).orElse(0L))
        .setIsScheduled(history.getPass(operation.getPassNumber()).getScheduled())
        .setOmitsWithheldDecisions(
            history.getPass(operation.getPassNumber()).getScheduled()
                && history.table().getScheduleIntervalMillis()
                    < MIN_WITHHELD_LISTING_INTERVAL.toMillis())
        .setTouchesWholeRows(baseline.filter(history::hasUndoAfter).isPresent())
        .build();
  }
}
