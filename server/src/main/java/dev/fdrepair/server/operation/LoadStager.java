package dev.fdrepair.server.operation;

import com.google.common.collect.Comparators;
import dev.fdrepair.client.admin.LoadOperation;
import dev.fdrepair.client.admin.proto.PassStatistics;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.server.controller.Catalog;
import dev.fdrepair.server.controller.Controller;
import dev.fdrepair.server.controller.LoadGroups;
import dev.fdrepair.server.controller.proto.CatalogCommand;
import dev.fdrepair.server.controller.proto.OperationRecord;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Waits while a client stages a load, for as long as the client renews its lease, and then for the
 * loads that have joined it.
 */
public final class LoadStager implements Stager {
  private static final Logger LOGGER = LoggerFactory.getLogger(LoadStager.class);
  private static final Duration CATALOG_WAIT_TIMEOUT = Duration.ofMinutes(10);

  /**
   * A live member delays the earlier loads by at most this. Its exclusion makes all later members
   * read their inputs again, so it is long enough to repeat the shards of a lost machine.
   */
  private static final Duration MAX_MEMBER_WAIT = Duration.ofSeconds(60);

  private final Scheduler scheduler;
  private final Controller controller;

  /** It has the members that a stager is waiting for. */
  private final Map<Long, Long> renewalNanosByMember = new ConcurrentHashMap<>();

  public LoadStager(Scheduler scheduler, Controller controller) {
    this.scheduler = scheduler;
    this.controller = controller;
  }

  @Override
  public Result stageChange(StagingAttempt attempt) {
    long operationId = attempt.operation().getId();
    long startNanos = scheduler.getNanoTime();
    OperationRecord operation;
    do {
      operation = awaitCommitRequest(attempt, operationId, CATALOG_WAIT_TIMEOUT);
    } while (!operation.getCommitRequested());
    long requestNanos = scheduler.getNanoTime();
    int readyCount = 0;
    for (long memberId : operation.getMemberOperationIdsList()) {
      if (!awaitMember(attempt, memberId)) {
        // Its client must find the exclusion when the prepared shards refuse its files.
        attempt
            .cancellation()
            .await(
                controller.executeCommand(
                    CatalogCommand.newBuilder().setDecide(LoadGroups.createExclusion(memberId))));
        break;
      }
      readyCount++;
    }
    LOGGER.info(
        "Load {} ({}) staged in {} ms, and {} of its {} members in another {} ms",
        operationId,
        operation.getSharesCommit() ? "shared" : "exclusive",
        TimeUnit.NANOSECONDS.toMillis(requestNanos - startNanos),
        readyCount,
        operation.getMemberOperationIdsCount(),
        TimeUnit.NANOSECONDS.toMillis(scheduler.getNanoTime() - requestNanos));
    return Result.forCommit(PassStatistics.getDefaultInstance());
  }

  @Override
  public void renewMemberLease(long memberId) {
    renewalNanosByMember.replace(memberId, scheduler.getNanoTime());
  }

  /** Returns whether {@code memberId} has requested its commit in time. */
  private boolean awaitMember(StagingAttempt attempt, long memberId) {
    long startNanos = scheduler.getNanoTime();
    renewalNanosByMember.put(memberId, startNanos);
    try {
      while (true) {
        long renewalNanos = renewalNanosByMember.getOrDefault(memberId, startNanos);
        Duration timeout =
            Comparators.min(
                    LoadOperation.LEASE_DURATION.plusNanos(renewalNanos - startNanos),
                    MAX_MEMBER_WAIT)
                .minusNanos(scheduler.getNanoTime() - startNanos);
        OperationRecord member =
            awaitCommitRequest(attempt, memberId, Comparators.max(timeout, Duration.ZERO));
        if (member.getCommitRequested() || member.hasDecision() || !timeout.isPositive()) {
          return member.getCommitRequested();
        }
      }
    } finally {
      renewalNanosByMember.remove(memberId);
    }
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
