package dev.fdrepair.server.controller;

import dev.fdrepair.client.backup.proto.BackupJobRequest;
import dev.fdrepair.client.backup.proto.BackupJobStatus;
import dev.fdrepair.client.backup.proto.BackupSchedule;
import dev.fdrepair.client.backup.proto.BackupSummary;
import dev.fdrepair.client.controller.proto.OperationKind;
import dev.fdrepair.client.controller.proto.Outcome;
import dev.fdrepair.core.Abbreviations;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.server.controller.proto.BackupCommand;
import dev.fdrepair.server.controller.proto.BackupJob;
import dev.fdrepair.server.controller.proto.BackupState;
import dev.fdrepair.server.controller.proto.BeginCut;
import dev.fdrepair.server.controller.proto.CatalogState;
import dev.fdrepair.server.controller.proto.DecideOperation;
import dev.fdrepair.server.controller.proto.OperationRecord;
import dev.fdrepair.server.controller.proto.SelectBackup;
import dev.fdrepair.server.controller.proto.TableRecord;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * The commands of backup and restore jobs. One job runs at a time, and the commands of any other
 * are fenced. A repeated command changes nothing.
 */
public final class BackupTransitions {
  /** Finished jobs answer the polls of their clients. */
  private static final int MAX_FINISHED_JOBS = 16;

  private static final int MAX_ERROR_LENGTH = 4_000;

  private BackupTransitions() {}

  /** Returns the running or a recent job that a client has started with {@code requestId}. */
  public static Optional<BackupJob> findJob(Catalog catalog, long requestId) {
    BackupState state = catalog.state().getBackup();
    return Stream.concat(Stream.of(state.getRunningJob()), state.getFinishedJobsList().stream())
        .filter(job -> job.getId() != 0 && !job.getScheduled())
        .filter(job -> job.getRequest().getRequestId() == requestId)
        .findAny();
  }

  static Catalog applyCommand(Catalog catalog, BackupCommand command) {
    BackupState state = catalog.state().getBackup();
    if (command.getJobId() != 0 && command.getJobId() != state.getRunningJob().getId()) {
      throw new FdRepairException(ErrorCode.FENCED, "job " + command.getJobId() + " has finished");
    }
    return switch (command.getActionCase()) {
      case START_JOB ->
          findJob(catalog, command.getStartJob().getRequestId()).isPresent()
              ? catalog
              : startJob(catalog, BackupJob.newBuilder().setRequest(command.getStartJob()));
      case START_SCHEDULED_JOB -> startScheduledJob(catalog);
      case SET_SCHEDULE ->
          updateState(
              catalog, next -> next.getStatusBuilder().setSchedule(command.getSetSchedule()));
      case BEGIN_CUT -> beginCut(catalog, command.getBeginCut());
      case SELECT_BACKUP -> selectBackup(catalog, command.getSelectBackup());
      case BEGIN_RESTORE -> beginRestore(catalog, command.getBeginRestore());
      case REQUEST_COMMIT ->
          updateState(catalog, next -> next.getRunningJobBuilder().setCommitRequested(true));

      case FINISH_JOB -> finishJob(catalog, command.getFinishJob());
      case ACTION_NOT_SET -> throw new IllegalStateException("the backup command has no action");
    };
  }

  private static Catalog startJob(Catalog catalog, BackupJob.Builder job) {
    if (catalog.state().getBackup().hasRunningJob()) {
      return catalog;
    }
    long timeMillis = catalog.state().getTimeMillis();
    return updateState(
        catalog,
        next -> {
          next.setRunningJob(
              job.setId(catalog.state().getPosition()).setStartTimeMillis(timeMillis));
          if (isOfSchedule(job.getRequest(), next.getStatus().getSchedule())) {
            next.setLastStartTimeMillis(timeMillis);
          }
        });
  }

  /** A backup to another location does not postpone the schedule. */
  private static boolean isOfSchedule(BackupJobRequest request, BackupSchedule schedule) {
    return request.hasBackup()
        && (schedule.getIntervalMillis() == 0
            || schedule.getLocation().getUri().equals(request.getLocation().getUri()));
  }

  private static Catalog startScheduledJob(Catalog catalog) {
    BackupSchedule schedule = catalog.state().getBackup().getStatus().getSchedule();
    BackupJob.Builder job = BackupJob.newBuilder().setScheduled(true);
    job.getRequestBuilder().setLocation(schedule.getLocation()).setBackup(schedule.getOptions());
    return schedule.getIntervalMillis() == 0 ? catalog : startJob(catalog, job);
  }

  private static Catalog beginCut(Catalog catalog, BeginCut request) {
    if (catalog.findOperationByRequest(request.getRequestId()).isPresent()) {
      return catalog;
    }
    // A job's operations must not evict the request ids of clients.
    return OperationTransitions.openOperation(
        catalog,
        catalog.getTable(request.getTable()),
        OperationRecord.newBuilder()
            .setKind(OperationKind.BACKUP)
            .setRequestId(request.getRequestId())
            .setScheduled(true));
  }

  private static Catalog selectBackup(Catalog catalog, SelectBackup selection) {
    BackupSummary summary = selection.getSummary();
    summary.getTablesList().forEach(table -> checkNameIsFree(catalog, table.getName()));
    CatalogState state = catalog.state();
    long offsetIncrease = Math.max(0, selection.getCatalogPosition() - state.getPosition());
    return updateState(
        new Catalog(
            state.toBuilder()
                .setPositionOffset(state.getPositionOffset() + offsetIncrease)
                .build()),
        next -> next.getRunningJobBuilder().getStatusBuilder().setSummary(summary));
  }

  /** The table has version 0, and so is invisible, until the operation commits. */
  private static Catalog beginRestore(Catalog catalog, TableRecord backup) {
    String name = backup.getTable().getName();
    checkNameIsFree(catalog, name);
    if (catalog.findTable(name).isPresent()) {
      return catalog;
    }
    long position = catalog.state().getPosition();
    long randomBits = catalog.state().getBackup().getRunningJob().getRequest().getRequestId();
    TableRecord.Builder table =
        backup.toBuilder()
            .clearLockOperationId()
            .clearRecentRequestIds()
            .clearRecentRequestPositions()
            .setCreationPosition(PassTransitions.getCreationPosition(backup));
    table
        .getTableBuilder()
        .setTableId(((randomBits & Integer.MAX_VALUE) << Integer.SIZE) ^ position)
        .clearVersion();
    return OperationTransitions.openOperation(
        catalog,
        table.build(),
        OperationRecord.newBuilder()
            .setKind(OperationKind.RESTORE)
            .setRestoredVersion(backup.getTable().getVersion()));
  }

  /** The name may belong to a table that the running job is restoring. */
  private static void checkNameIsFree(Catalog catalog, String name) {
    TableTransitions.checkTableName(name);
    Optional<TableRecord> table = catalog.findTable(name);
    if (table.isPresent()
        && (table.get().getTable().getVersion() > 0
            || catalog.getOperation(table.get().getLockOperationId()).getKind()
                != OperationKind.RESTORE)) {
      throw new FdRepairException(
          ErrorCode.TABLE_EXISTS,
          "table \"%s\" already exists; drop it, or pass --table and --as to restore it under another name"
              .formatted(name));
    }
  }

  private static Catalog finishJob(Catalog catalog, BackupJobStatus result) {
    BackupJob job = catalog.state().getBackup().getRunningJob();
    String message = Abbreviations.abbreviateText(result.getErrorMessage(), MAX_ERROR_LENGTH);
    BackupJob.Builder finished = job.toBuilder();
    finished
        .getStatusBuilder()
        .mergeFrom(result)
        .setFinished(true)
        .setErrorMessage(message)
        .setSeconds(Math.max(0, catalog.state().getTimeMillis() - job.getStartTimeMillis()) / 1e3);
    return updateState(
        result.getErrorCode().isEmpty() ? catalog : abortRestores(catalog, message),
        next -> {
          next.clearRunningJob().setFinishedPosition(catalog.state().getPosition());
          if (!job.getScheduled()) {
            next.addFinishedJobs(finished);
          }
          if (next.getFinishedJobsCount() > MAX_FINISHED_JOBS) {
            next.removeFinishedJobs(0);
          }
          if (job.getRequest().hasBackup()) {
            next.getStatusBuilder().setLastError(message);
          }
          if (job.getRequest().hasBackup() && result.hasSummary()) {
            next.getStatusBuilder().setLastBackupTimeMillis(result.getSummary().getTimeMillis());
          }
        });
  }

  private static Catalog abortRestores(Catalog catalog, String reason) {
    if (catalog.state().getBackup().getRunningJob().getCommitRequested()) {
      throw new FdRepairException(
          ErrorCode.FAILED_PRECONDITION, "the restore is committing, and cannot be aborted");
    }
    Catalog aborted = catalog;
    for (OperationRecord operation : catalog.listOpenOperations()) {
      if (operation.getKind() == OperationKind.RESTORE) {
        aborted =
            OperationTransitions.decideOperation(
                aborted,
                DecideOperation.newBuilder()
                    .setOperationId(operation.getId())
                    .setOutcome(Outcome.ABORTED)
                    .setAbortReason(reason)
                    .build());
      }
    }
    return aborted;
  }

  private static Catalog updateState(Catalog catalog, Consumer<BackupState.Builder> update) {
    CatalogState.Builder state = catalog.state().toBuilder();
    update.accept(state.getBackupBuilder());
    return new Catalog(state.build());
  }
}
