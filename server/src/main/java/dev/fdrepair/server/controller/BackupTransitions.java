package dev.fdrepair.server.controller;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import dev.fdrepair.client.backup.proto.BackupJobRequest;
import dev.fdrepair.client.backup.proto.BackupJobStatus;
import dev.fdrepair.client.backup.proto.BackupSchedule;
import dev.fdrepair.client.backup.proto.BackupSummary;
import dev.fdrepair.client.controller.proto.OperationKind;
import dev.fdrepair.client.controller.proto.Outcome;
import dev.fdrepair.core.Abbreviations;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.rpc.Messages;
import dev.fdrepair.server.controller.proto.BackupCommand;
import dev.fdrepair.server.controller.proto.BackupJob;
import dev.fdrepair.server.controller.proto.BackupState;
import dev.fdrepair.server.controller.proto.BeginCut;
import dev.fdrepair.server.controller.proto.CatalogState;
import dev.fdrepair.server.controller.proto.ChangeBackupIdentity;
import dev.fdrepair.server.controller.proto.DecideOperation;
import dev.fdrepair.server.controller.proto.OperationRecord;
import dev.fdrepair.server.controller.proto.SelectBackup;
import dev.fdrepair.server.controller.proto.TableRecord;
import dev.fdrepair.server.controller.proto.TableRecordPart;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * The commands of backup and restore jobs. One job runs at a time, and the commands of any other
 * are fenced. A repeated command changes nothing.
 */
public final class BackupTransitions {
  public static final String COPY_REASON =
      "the cluster has started as a copy at other addresses, so its backups have stopped; run `backup --every` to resume them";

  /** Finished jobs answer the polls of their clients. */
  private static final int MAX_FINISHED_JOBS = 16;

  private static final int MAX_ERROR_LENGTH = 4_000;
  private static final int MAX_COPY_TOKENS = 16;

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
      case APPEND_TABLE_RECORD -> appendTableRecord(catalog, command.getAppendTableRecord());
      case REQUEST_COMMIT ->
          updateState(catalog, next -> next.getRunningJobBuilder().setCommitRequested(true));
      case RESET_CUTS ->
          updateState(
              JointDecisions.abortMembers(catalog, "the backup takes new cuts"),
              next -> next.getRunningJobBuilder().clearCommittedTableCount().clearAbortReason());
      case CHANGE_IDENTITY -> changeIdentity(catalog, command.getChangeIdentity());
      case FINISH_JOB -> finishJob(catalog, command.getFinishJob());
      case ACTION_NOT_SET -> throw new IllegalStateException("the backup command has no action");
    };
  }

  private static Catalog startJob(Catalog catalog, BackupJob.Builder job) {
    if (catalog.state().getBackup().hasRunningJob()) {
      return catalog;
    }
    long timeMillis = catalog.state().getTimeMillis();
    job.setHasJointDecision(catalog.getClusterVersion().hasJointBackupDecisions());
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

  /** The schedule of a copy would fill its original's location with the backups of other data. */
  private static Catalog changeIdentity(Catalog catalog, ChangeBackupIdentity change) {
    BackupState state = catalog.state().getBackup();
    if (state.getCopyTokensList().contains(change.getCopyToken())) {
      return catalog;
    }
    Catalog changed =
        updateState(catalog, next -> next.setClusterIdSuffix(change.getClusterIdSuffix()));
    if (change.getCopyToken() == 0) {
      return changed;
    }
    boolean isInherited = state.getStatus().getSchedule().getCopyToken() != change.getCopyToken();
    if (isInherited && state.getRunningJob().getRequest().hasBackup()) {
      var failure =
          BackupJobStatus.newBuilder()
              .setErrorCode(ErrorCode.ABORTED.name())
              .setErrorMessage(COPY_REASON);
      changed = finishJob(changed, failure.build());
    }
    return updateState(
        changed,
        next -> {
          next.clearCopyTokens()
              .addCopyTokens(change.getCopyToken())
              .addAllCopyTokens(Iterables.limit(state.getCopyTokensList(), MAX_COPY_TOKENS - 1));
          if (isInherited) {
            next.clearStatus();
            if (state.getStatus().getSchedule().getIntervalMillis() > 0) {
              next.getStatusBuilder().setLastError(COPY_REASON);
            }
          }
        });
  }

  private static Catalog beginCut(Catalog catalog, BeginCut request) {
    BackupJob job = catalog.state().getBackup().getRunningJob();
    if (catalog.findOperationByRequest(request.getRequestId()).isPresent()
        || job.hasCommittedTableCount()
        || job.hasAbortReason()) {
      return catalog;
    }
    // A job's operations must not evict the request ids of clients.
    return OperationTransitions.openOperation(
        catalog,
        catalog.getTable(request.getTable()),
        OperationRecord.newBuilder()
            .setKind(OperationKind.BACKUP)
            .setIsJoint(job.getHasJointDecision())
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

  /** A new leader starts again at the offset 0. */
  private static Catalog appendTableRecord(Catalog catalog, TableRecordPart part) {
    checkNameIsFree(catalog, part.getTable());
    if (catalog.findTable(part.getTable()).isPresent()) {
      return catalog;
    }
    ByteString prefix = catalog.state().getBackup().getRunningJob().getTableRecordPrefix();
    PassTransitions.checkPrecondition(
        part.getOffset() <= prefix.size(), "the restore of the table has been aborted");
    ByteString content = prefix.substring(0, part.getOffset()).concat(part.getContent());
    return part.getIsLast()
        ? beginRestore(
            updateState(catalog, next -> next.getRunningJobBuilder().clearTableRecordPrefix()),
            Messages.parseMessage(TableRecord.parser(), content))
        : updateState(catalog, next -> next.getRunningJobBuilder().setTableRecordPrefix(content));
  }

  /** The table has version 0, and so is invisible, until the operation commits. */
  private static Catalog beginRestore(Catalog catalog, TableRecord backup) {
    BackupJob job = catalog.state().getBackup().getRunningJob();
    if (job.hasAbortReason()) {
      throw new FdRepairException(ErrorCode.ABORTED, job.getAbortReason());
    }
    String name = backup.getTable().getName();
    checkNameIsFree(catalog, name);
    if (catalog.findTable(name).isPresent()) {
      return catalog;
    }
    long position = catalog.state().getPosition();
    long randomBits = job.getRequest().getRequestId();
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
            .setIsJoint(job.getHasJointDecision())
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
    BackupJob.Builder finished = job.toBuilder().clearTableRecordPrefix();
    finished
        .getStatusBuilder()
        .mergeFrom(result)
        .setFinished(true)
        .setErrorMessage(message)
        .setSeconds(Math.max(0, catalog.state().getTimeMillis() - job.getStartTimeMillis()) / 1e3);
    return updateState(
        result.getErrorCode().isEmpty() ? catalog : abortOperations(catalog, message),
        next -> {
          next.clearRunningJob().setFinishedPosition(catalog.state().getPosition());
          if (!job.getScheduled()) {
            next.addFinishedJobs(finished);
          }
          if (next.getFinishedJobsCount() > MAX_FINISHED_JOBS) {
            next.removeFinishedJobs(0);
          }
          // The success of a backup to another location must not end the schedule's retries.
          if (job.getRequest().hasBackup()
              && (!job.getHasJointDecision()
                  || !message.isEmpty()
                  || isOfSchedule(job.getRequest(), next.getStatus().getSchedule()))) {
            next.getStatusBuilder().setLastError(message);
          }
          if (job.getRequest().hasBackup() && result.hasSummary()) {
            next.getStatusBuilder().setLastBackupTimeMillis(result.getSummary().getTimeMillis());
          }
        });
  }

  private static Catalog abortOperations(Catalog catalog, String reason) {
    BackupJob job = catalog.state().getBackup().getRunningJob();
    if (job.getCommitRequested() && (!job.getHasJointDecision() || job.hasCommittedTableCount())) {
      throw new FdRepairException(
          ErrorCode.FAILED_PRECONDITION, "the restore is committing, and cannot be aborted");
    }
    if (job.getHasJointDecision()) {
      return JointDecisions.abortMembers(catalog, reason);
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

  static Catalog updateState(Catalog catalog, Consumer<BackupState.Builder> update) {
    CatalogState.Builder state = catalog.state().toBuilder();
    update.accept(state.getBackupBuilder());
    return new Catalog(state.build());
  }
}
