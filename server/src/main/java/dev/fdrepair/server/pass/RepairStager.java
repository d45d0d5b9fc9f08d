package dev.fdrepair.server.pass;

import dev.fdrepair.client.admin.proto.Pass;
import dev.fdrepair.client.admin.proto.PassOptions;
import dev.fdrepair.client.admin.proto.PassStatistics;
import dev.fdrepair.client.controller.proto.Outcome;
import dev.fdrepair.client.controller.proto.TableDescriptor;
import dev.fdrepair.client.table.proto.ViewSelector;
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
import java.util.Optional;
import java.util.random.RandomGenerator;

/** The coordinator's side of a repair attempt: runs the job and sums its workers' statistics. */
public final class RepairStager implements Stager {
  private final RandomGenerator random;
  private final JobCoordinator jobs;

  public RepairStager(RandomGenerator random, JobCoordinator jobs) {
    this.random = random;
    this.jobs = jobs;
  }

  @Override
  public Stager.Result stageChange(StagingAttempt attempt) {
    var history = new PassHistory(attempt.table());
    PassOptions options = history.getPass(attempt.operation().getPassNumber()).getOptions();
    JobAttempt job = describeJobAttempt(attempt, options);
    JobResult<PassStatistics> result =
        attempt.isInherited()
            ? jobs.adoptJob(RepairWorker.JOB, job)
            : jobs.runJob(
                RepairWorker.JOB, createParameters(attempt.operation(), history, options), job);
    PassStatistics statistics =
        RewriteStatistics.sumWorkerStatistics(result.workerResults())
            .mergeFrom(result.statistics())
            .build();
    if (options.getDryRun()) {
      return new Stager.Result(Outcome.DRY_RUN, statistics, "");
    }
    if (statistics.getLimitViolationsCount() > 0) {
      return new Stager.Result(
          Outcome.ABORTED, statistics, String.join("; ", statistics.getLimitViolationsList()));
    }
    return Stager.Result.forCommit(statistics);
  }

  private static JobAttempt describeJobAttempt(StagingAttempt attempt, PassOptions options) {
    return new JobAttempt(
        attempt.leadership(),
        attempt.operation().getId(),
        attempt.operation().getAttempt(),
        new JobAttempt.Availability(
            options.getRequireAllNodes(), Duration.ofMillis(options.getTimeoutMillis())),
        attempt.cancellation(),
        attempt.phaseListener());
  }

  private RepairParameters createParameters(
      OperationRecord operation, PassHistory history, PassOptions options) {
    Optional<Pass> baseline = options.getFull() ? Optional.empty() : history.findBaseline();
    TableDescriptor table = operation.getTable();
    var input =
        TableInput.newBuilder()
            .setView(
                ViewSelector.newBuilder()
                    .setTableId(table.getTableId())
                    .setBeforeOperationId(operation.getId()))
            .setSchema(table.getSchema())
            .setRulesText(history.getRules(operation.getPassNumber()).getText())
            .setSeed(random.nextLong());
    return RepairParameters.newBuilder()
        .setInput(input)
        .setOperation(Participants.describeAttempt(operation))
        .setOptions(options)
        .setBaselineOperationId(baseline.map(Pass::getOperationId).orElse(0L))
        .setUndoSinceBaseline(baseline.filter(history::hasUndoAfter).isPresent())
        .build();
  }
}
