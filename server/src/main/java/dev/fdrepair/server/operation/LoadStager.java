package dev.fdrepair.server.operation;

import dev.fdrepair.client.admin.LoadOperation;
import dev.fdrepair.client.admin.proto.PassStatistics;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.server.controller.Catalog;
import dev.fdrepair.server.controller.Controller;
import dev.fdrepair.server.controller.LoadGroups;
import dev.fdrepair.server.controller.proto.CatalogCommand;
import dev.fdrepair.server.controller.proto.OperationRecord;
import java.time.Duration;
import java.util.function.Predicate;

/**
 * Waits while a client stages a load, for as long as the client renews its lease, and then for the
 * loads that have joined it.
 */
public record LoadStager(Scheduler scheduler, Controller controller) implements Stager {
  private static final Duration CATALOG_WAIT_TIMEOUT = Duration.ofMinutes(10);

  /** With the wait for one more member, this leaves time until {@link Stager.Deadline#COMMIT}. */
  private static final Duration MAX_GROUP_WAIT = Duration.ofSeconds(25);

  @Override
  public Result stageChange(StagingAttempt attempt) {
    long operationId = attempt.operation().getId();
    OperationRecord operation;
    do {
      operation = awaitCommitRequest(attempt, operationId, CATALOG_WAIT_TIMEOUT);
    } while (!operation.getCommitRequested());
    long deadlineNanos = scheduler.getNanoTime() + MAX_GROUP_WAIT.toNanos();
    for (long memberId : operation.getMemberOperationIdsList()) {
      Duration timeout =
          scheduler.getNanoTime() - deadlineNanos < 0
              ? LoadOperation.LEASE_DURATION
              : Duration.ZERO;
      if (!awaitCommitRequest(attempt, memberId, timeout).getCommitRequested()) {
        // Its client must find the exclusion when the prepared shards refuse its files.
        attempt
            .cancellation()
            .await(
                controller.executeCommand(
                    CatalogCommand.newBuilder().setDecide(LoadGroups.createExclusion(memberId))));
        break;
      }
    }
    return Result.forCommit(PassStatistics.getDefaultInstance());
  }

  private OperationRecord awaitCommitRequest(
      StagingAttempt attempt, long operationId, Duration timeout) {
    Predicate<Catalog> hasEnded =
        catalog -> {
          OperationRecord operation = catalog.getOperation(operationId);
          return operation.getCommitRequested()
              || (operation.hasDecision() && operation.getFirstOperationId() != 0);
        };
    return attempt
        .cancellation()
        .await(controller.awaitCatalog(hasEnded, timeout))
        .getOperation(operationId);
  }

  @Override
  public Deadline getDeadline(OperationRecord operation) {
    return operation.getAttempt() > 0 && !operation.getCommitRequested()
        ? new Deadline(LoadOperation.LEASE_DURATION, "the load's client or a shard is unreachable")
        : Deadline.COMMIT;
  }
}
