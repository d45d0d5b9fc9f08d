package dev.fdrepair.server.backup;

import dev.fdrepair.client.admin.proto.PassStatistics;
import dev.fdrepair.server.controller.Catalog;
import dev.fdrepair.server.controller.Controller;
import dev.fdrepair.server.controller.proto.OperationRecord;
import dev.fdrepair.server.operation.Stager;
import dev.fdrepair.server.operation.StagingAttempt;
import dev.fdrepair.sql.session.Result;
import java.time.Duration;
import java.util.function.Predicate;

/** Waits until the restore job has staged all of its tables. The job's failure aborts them. */
public record RestoreStager(Controller controller) implements Stager {
  private static final Duration CATALOG_WAIT_TIMEOUT = Duration.ofMinutes(10);

  /** A timeout of one operation would commit only some of the job's tables. */
  private static final Deadline NO_DEADLINE = new Deadline(Duration.ofDays(3_650), "");

  @Override
  public Result stageChange(StagingAttempt attempt) {
    Predicate<Catalog> isRequested =
        catalog -> catalog.state().getBackup().getRunningJob().getCommitRequested();
    Catalog catalog;
    do {
      catalog =
          attempt.cancellation().await(controller.awaitCatalog(isRequested, CATALOG_WAIT_TIMEOUT));
    } while (!isRequested.test(catalog));
    return Result.forCommit(PassStatistics.getDefaultInstance());
  }

  @Override
  public Deadline getDeadline(OperationRecord operation) {
    return NO_DEADLINE;
  }
}
