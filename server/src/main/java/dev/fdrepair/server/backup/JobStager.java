package dev.fdrepair.server.backup;

import dev.fdrepair.client.admin.proto.PassStatistics;
import dev.fdrepair.client.controller.proto.OperationKind;
import dev.fdrepair.server.controller.Controller;
import dev.fdrepair.server.controller.JointDecisions;
import dev.fdrepair.server.controller.proto.OperationRecord;
import dev.fdrepair.server.operation.Stager;
import dev.fdrepair.server.operation.StagingAttempt;
import dev.fdrepair.sql.session.Result;
import java.time.Duration;

/**
 * Waits until a restore has staged all of its tables, or a backup has locked all. The job's failure
 * aborts its operations.
 */
public record JobStager(Controller controller) implements Stager {
  private static final Duration CATALOG_WAIT_TIMEOUT = Duration.ofMinutes(10);

  /** The job limits the time of all of its operations together. */
  private static final Deadline NO_DEADLINE = new Deadline(Duration.ofDays(3_650), "");

  @Override
  public Result stageChange(StagingAttempt attempt) {
    boolean isComplete = isIndependent(attempt.operation());
    while (!isComplete) {
      isComplete =
          JointDecisions.isComplete(
              attempt
                  .cancellation()
                  .await(
                      controller.awaitCatalog(JointDecisions::isComplete, CATALOG_WAIT_TIMEOUT)));
    }
    return Result.forCommit(PassStatistics.getDefaultInstance());
  }

  @Override
  public Deadline getDeadline(OperationRecord operation) {
    return isIndependent(operation) ? Deadline.COMMIT : NO_DEADLINE;
  }

  private static boolean isIndependent(OperationRecord operation) {
    return operation.getKind() == OperationKind.BACKUP && !operation.getIsJoint();
  }
}
