package dev.fdrepair.client.backup;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.BoolValue;
import com.google.protobuf.Empty;
import com.google.protobuf.MessageLite;
import dev.fdrepair.client.backup.proto.BackupJobRequest;
import dev.fdrepair.client.backup.proto.BackupJobStatus;
import dev.fdrepair.client.backup.proto.BackupList;
import dev.fdrepair.client.backup.proto.BackupLocation;
import dev.fdrepair.client.backup.proto.BackupOptions;
import dev.fdrepair.client.backup.proto.BackupSchedule;
import dev.fdrepair.client.backup.proto.BackupSummary;
import dev.fdrepair.client.backup.proto.ClusterBackupStatus;
import dev.fdrepair.client.backup.proto.RestoreOptions;
import dev.fdrepair.client.controller.ControllerClient;
import dev.fdrepair.client.routing.ChangeOutcomes;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.env.Environment;
import dev.fdrepair.rpc.Method;
import dev.fdrepair.rpc.Role;
import java.util.List;
import java.util.function.Consumer;

/**
 * Backs up and restores tables. The nodes do the work, which goes on if the client exits. Methods
 * block, are thread-safe, and need the admin role, except {@link #getStatus}.
 */
public final class BackupClient {
  /** Yields false if another job is running. */
  public static final Method<BackupJobRequest, BoolValue> START_JOB =
      Method.of("backup.startJob", Role.ADMIN, BackupJobRequest.parser(), BoolValue.parser());

  public static final Method<BackupJobRequest, BackupJobStatus> POLL_JOB =
      Method.of("backup.pollJob", Role.ADMIN, BackupJobRequest.parser(), BackupJobStatus.parser());
  public static final Method<Empty, BoolValue> ABORT_JOB =
      Method.of("backup.abortJob", Role.ADMIN, Empty.parser(), BoolValue.parser());
  public static final Method<BackupLocation, BackupList> LIST_BACKUPS =
      Method.of("backup.listBackups", Role.ADMIN, BackupLocation.parser(), BackupList.parser());
  public static final Method<BackupSchedule, Empty> SET_SCHEDULE =
      Method.of("backup.setSchedule", Role.ADMIN, BackupSchedule.parser(), Empty.parser());
  public static final Method<Empty, ClusterBackupStatus> GET_STATUS =
      Method.of("backup.getStatus", Role.READER, Empty.parser(), ClusterBackupStatus.parser());

  private static final BackupJobStatus WAITING =
      BackupJobStatus.newBuilder()
          .setPhase("waiting: another backup or restore is running")
          .build();

  private final Environment environment;
  private final ControllerClient controller;

  public BackupClient(Environment environment, ControllerClient controller) {
    this.environment = environment;
    this.controller = controller;
  }

  /** Backs up all tables, with every write that was acknowledged before the call. */
  @CanIgnoreReturnValue
  public BackupJobStatus createBackup(
      BackupLocation location, BackupOptions options, Consumer<BackupJobStatus> progressListener) {
    return runJob(
        BackupJobRequest.newBuilder().setLocation(location).setBackup(options), progressListener);
  }

  /**
   * Creates tables from a backup. After an error other than OUTCOME_UNKNOWN, none of them exists.
   */
  @CanIgnoreReturnValue
  public BackupJobStatus restoreBackup(
      BackupLocation location, RestoreOptions options, Consumer<BackupJobStatus> progressListener) {
    return runJob(
        BackupJobRequest.newBuilder().setLocation(location).setRestore(options), progressListener);
  }

  /** Returns the backups at {@code location} as a node sees them, the oldest first. */
  public List<BackupSummary> listBackups(BackupLocation location) {
    return callLeader(LIST_BACKUPS, location).getBackupsList();
  }

  /** Replaces the cluster's backup schedule. An interval of 0 turns it off. */
  public void setSchedule(BackupSchedule schedule) {
    var _ = changeState(SET_SCHEDULE, schedule);
  }

  public ClusterBackupStatus getStatus() {
    return callLeader(GET_STATUS, Empty.getDefaultInstance());
  }

  /** Aborts the running backup or restore, and returns whether there was one. */
  @CanIgnoreReturnValue
  public boolean abortJob() {
    return changeState(ABORT_JOB, Empty.getDefaultInstance()).getValue();
  }

  private BackupJobStatus runJob(
      BackupJobRequest.Builder job, Consumer<BackupJobStatus> progressListener) {
    BackupJobRequest request = job.setRequestId(environment.random().nextLong()).build();
    while (!changeState(START_JOB, request).getValue()) {
      progressListener.accept(WAITING);
    }
    while (true) {
      BackupJobStatus status = ChangeOutcomes.readOutcome(() -> callLeader(POLL_JOB, request));
      if (!status.getErrorCode().isEmpty()) {
        throw new FdRepairException(
            ErrorCode.valueOf(status.getErrorCode()), status.getErrorMessage());
      }
      if (status.getFinished()) {
        return status;
      }
      progressListener.accept(status);
    }
  }

  private <Q extends MessageLite, R extends MessageLite> R callLeader(
      Method<Q, R> method, Q request) {
    return environment.scheduler().await(controller.callLeader(method, request));
  }

  private <Q extends MessageLite, R extends MessageLite> R changeState(
      Method<Q, R> method, Q request) {
    return ChangeOutcomes.awaitChange(
        environment.scheduler(), () -> controller.changeState(method, request));
  }
}
