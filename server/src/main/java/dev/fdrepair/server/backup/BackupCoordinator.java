package dev.fdrepair.server.backup;

import com.google.common.collect.Comparators;
import dev.fdrepair.client.backup.proto.BackupJobRequest;
import dev.fdrepair.client.backup.proto.BackupJobStatus;
import dev.fdrepair.client.backup.proto.BackupLocation;
import dev.fdrepair.client.controller.proto.OperationKind;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.server.controller.BackupTransitions;
import dev.fdrepair.server.controller.Catalog;
import dev.fdrepair.server.controller.Controller;
import dev.fdrepair.server.controller.Leadership;
import dev.fdrepair.server.controller.proto.BackupCommand;
import dev.fdrepair.server.controller.proto.BackupJob;
import dev.fdrepair.server.controller.proto.BackupState;
import dev.fdrepair.server.controller.proto.CatalogCommand;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the jobs and the backup schedule while this node leads the controller. Thread-safe. */
final class BackupCoordinator {
  private static final Logger LOGGER = LoggerFactory.getLogger(BackupCoordinator.class);
  private static final Duration CATALOG_WAIT_TIMEOUT = Duration.ofMinutes(1);
  private static final Duration MAX_DELAY_AFTER_FAILURE = Duration.ofMinutes(5);

  /** Longer than the interval between two requests of a client that waits for its turn. */
  private static final Duration CLIENT_PRIORITY_TIME = Duration.ofSeconds(1);

  private final BackupContext context;
  private final Controller controller;
  private volatile @Nullable JobRun currentRun;
  private volatile @Nullable BackupJobRequest lastRequest;
  private volatile long clientPriorityEndNanos;

  BackupCoordinator(BackupContext context) {
    this.context = context;
    this.controller = context.controller();
    this.clientPriorityEndNanos = context.scheduler().getNanoTime();
  }

  /** Returns the progress of the running job {@code jobId}. */
  BackupJobStatus.Builder getStatus(long jobId) {
    JobRun run = currentRun;
    return run != null && run.getJob().getId() == jobId
        ? run.getStatus()
        : BackupJobStatus.newBuilder().setPhase("starting");
  }

  /** Passes the credentials in {@code request} to its job, which may be about to start. */
  void offerCredentials(BackupJobRequest request) {
    lastRequest = request;
    JobRun run = currentRun;
    if (run != null) {
      run.offerCredentials(request);
    }
  }

  /** Lets a client's job go before the next scheduled one. */
  void recordWaitingClient() {
    clientPriorityEndNanos = context.scheduler().getNanoTime() + CLIENT_PRIORITY_TIME.toNanos();
  }

  /** The leader task. */
  void runJobs(Leadership leadership) {
    controller.confirmLeadership(leadership);
    while (true) {
      BackupState state = controller.getLocalCatalog().state().getBackup();
      Duration delay = computeScheduleDelay(state);
      if (isUnrecordedCopy(state)) {
        leadership
            .getCancellation()
            .await(
                controller.executeCommand(
                    CatalogCommand.newBuilder()
                        .setBackup(context.createIdentityChange(context.copyToken()))));
      } else if (hasInheritedSchedule(state)) {
        stopInheritedBackups(state, leadership);
      } else if (state.hasRunningJob()) {
        superviseJob(leadership, state.getRunningJob());
      } else if (delay.isPositive()) {
        leadership
            .getCancellation()
            .await(controller.awaitCatalog(next -> !next.state().getBackup().equals(state), delay));
      } else {
        leadership
            .getCancellation()
            .await(
                controller.executeCommand(
                    CatalogCommand.newBuilder()
                        .setBackup(BackupCommand.newBuilder().setStartScheduledJob(true))));
      }
    }
  }

  private boolean isUnrecordedCopy(BackupState state) {
    return context.copyToken() != 0
        && !state.getCopyTokensList().contains(context.copyToken())
        && controller.getLocalCatalog().getClusterVersion().hasUniqueBackupKeys();
  }

  /** Until an upgrade is finalized, only the schedule can record that the cluster is a copy. */
  private boolean hasInheritedSchedule(BackupState state) {
    return context.copyToken() != 0
        && !state.getCopyTokensList().contains(context.copyToken())
        && state.getStatus().getSchedule().getCopyToken() != context.copyToken();
  }

  private void stopInheritedBackups(BackupState state, Leadership leadership) {
    BackupCommand.Builder command = BackupCommand.newBuilder();
    if (state.getRunningJob().getRequest().hasBackup()) {
      command
          .setJobId(state.getRunningJob().getId())
          .getFinishJobBuilder()
          .setErrorCode(ErrorCode.ABORTED.name())
          .setErrorMessage(BackupTransitions.COPY_REASON);
    } else {
      LOGGER.warn(BackupTransitions.COPY_REASON);
      command.getSetScheduleBuilder().setCopyToken(context.copyToken());
    }
    leadership
        .getCancellation()
        .await(controller.executeCommand(CatalogCommand.newBuilder().setBackup(command)));
  }

  private Duration computeScheduleDelay(BackupState state) {
    Duration interval = Duration.ofMillis(state.getStatus().getSchedule().getIntervalMillis());
    if (interval.isZero()) {
      return CATALOG_WAIT_TIMEOUT;
    }
    if (!state.getStatus().getLastError().isEmpty()) {
      interval = Comparators.min(interval, MAX_DELAY_AFTER_FAILURE);
    }
    // A start in the future is that of a clock that was ahead.
    long elapsedMillis =
        Math.abs(context.scheduler().getCurrentTimeMillis() - state.getLastStartTimeMillis());
    return Comparators.min(
        Comparators.max(
            interval.minusMillis(elapsedMillis),
            Duration.ofNanos(clientPriorityEndNanos - context.scheduler().getNanoTime())),
        CATALOG_WAIT_TIMEOUT);
  }

  /** Returns once the catalog no longer has the job and its task has ended. */
  private void superviseJob(Leadership leadership, BackupJob job) {
    var run = new JobRun(context, job);
    currentRun = run;
    Optional.ofNullable(lastRequest).ifPresent(run::offerCredentials);
    lastRequest = null;
    CompletableFuture<?> task =
        context.scheduler().startTask("backup-job", Executors.callable(() -> runToFinish(run)));
    Predicate<Catalog> isFinished =
        catalog -> catalog.state().getBackup().getRunningJob().getId() != job.getId();
    try {
      while (!isFinished.test(controller.getLocalCatalog()) && !task.isDone()) {
        leadership
            .getCancellation()
            .await(controller.awaitCatalog(isFinished, CATALOG_WAIT_TIMEOUT));
      }
    } finally {
      currentRun = null;
      run.getCancellation()
          .cancel(new FdRepairException(ErrorCode.ABORTED, "job " + job.getId() + " has ended"));
    }
    leadership.getCancellation().await(task.handle((_, _) -> true));
  }

  private void runToFinish(JobRun run) {
    BackupJobStatus.Builder status = BackupJobStatus.newBuilder();
    try {
      if (run.getJob().getRequest().hasBackup()) {
        runBackup(run, status);
      } else {
        runRestore(run);
      }
    } catch (RuntimeException cause) {
      run.getCancellation().throwIfCancelled();
      FdRepairException failure = FdRepairException.from(cause);
      if (failure.getCode() == ErrorCode.NOT_LEADER) {
        throw failure;
      }
      LOGGER
          .atWarn()
          .setCause(failure.getCode() == ErrorCode.INTERNAL ? failure : null)
          .log("Backup or restore job {} failed: {}", run.getJob().getId(), failure.getMessage());
      status.setErrorCode(failure.getCode().name()).setErrorMessage(failure.getMessage());
    }
    status.setTransferredBytes(run.getStatus().getTransferredBytes());
    run.executeCommand(BackupCommand.newBuilder().setFinishJob(status), List.of());
  }

  private static void runBackup(JobRun run, BackupJobStatus.Builder status) {
    BackupLocation location = run.awaitLocation();
    try (var repository = new BackupRepository(location)) {
      status.setSummary(new BackupWriter(run, location, repository).writeBackup());
      int keepCount = run.getJob().getRequest().getBackup().getKeepCount();
      if (keepCount > 0) {
        try {
          status.setDeletedBackupCount(
              new BackupExpiry(run, repository).deleteOldBackups(status.getSummary()));
        } catch (FdRepairException failure) {
          throw new FdRepairException(
              failure.getCode(),
              "backup %s is complete, but the old ones were not all deleted: %s"
                  .formatted(status.getSummary().getId(), failure.getMessage()),
              failure);
        }
      }
    }
  }

  private static void runRestore(JobRun run) {
    if (!run.getJob().getCommitRequested()) {
      BackupLocation location = run.awaitLocation();
      try (var repository = new BackupRepository(location)) {
        new BackupRestorer(run, location, repository).stageTables();
      }
    }
    run.setPhase("committing");
    run.awaitCatalog(catalog ->
        catalog.listOpenOperations().stream()
            .noneMatch(operation -> operation.getKind() == OperationKind.RESTORE));
    BackupJob job = run.getCurrentJob();
    if (job.hasAbortReason()) {
      throw new FdRepairException(
          ErrorCode.ABORTED, "no table was restored: " + job.getAbortReason());
    }
  }
}
