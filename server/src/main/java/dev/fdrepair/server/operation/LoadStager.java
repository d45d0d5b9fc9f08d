package dev.fdrepair.server.operation;

import dev.fdrepair.client.admin.LoadOperation;
import dev.fdrepair.client.admin.proto.PassStatistics;
import dev.fdrepair.server.controller.Catalog;
import dev.fdrepair.server.controller.Controller;
import dev.fdrepair.server.controller.proto.OperationRecord;
import java.time.Duration;
import java.util.function.Predicate;

/** Waits while a client stages a load, for as long as the client renews its lease. */
public record LoadStager(Controller controller) implements Stager {
  private static final Duration CATALOG_WAIT_TIMEOUT = Duration.ofMinutes(10);

  @Override
  public Result stageChange(StagingAttempt attempt) {
    Predicate<Catalog> isRequested =
        catalog -> catalog.getOperation(attempt.operation().getId()).getCommitRequested();
    Catalog catalog;
    do {
      catalog =
          attempt.cancellation().await(controller.awaitCatalog(isRequested, CATALOG_WAIT_TIMEOUT));
    } while (!isRequested.test(catalog));
    return Result.forCommit(PassStatistics.getDefaultInstance());
  }

  @Override
  public Deadline getDeadline(OperationRecord operation) {
    return operation.getAttempt() > 0 && !operation.getCommitRequested()
        ? new Deadline(LoadOperation.LEASE_DURATION, "the load's client or a shard is unreachable")
        : Deadline.COMMIT;
  }
}
