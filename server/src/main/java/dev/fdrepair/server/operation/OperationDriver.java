package dev.fdrepair.server.operation;

import com.google.common.collect.Comparators;
import com.google.common.math.LongMath;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.fdrepair.client.admin.proto.PassStatistics;
import dev.fdrepair.client.admin.proto.PhaseTime;
import dev.fdrepair.client.controller.proto.Outcome;
import dev.fdrepair.client.controller.proto.Retention;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.Progress;
import dev.fdrepair.core.Progress.Phase;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.core.env.Trace;
import dev.fdrepair.server.controller.Cancellation;
import dev.fdrepair.server.controller.Catalog;
import dev.fdrepair.server.controller.ClusterStability;
import dev.fdrepair.server.controller.Controller;
import dev.fdrepair.server.controller.Leadership;
import dev.fdrepair.server.controller.NodeLostException;
import dev.fdrepair.server.controller.PassRedactor;
import dev.fdrepair.server.controller.proto.CatalogCommand;
import dev.fdrepair.server.controller.proto.CloseOperation;
import dev.fdrepair.server.controller.proto.DecideOperation;
import dev.fdrepair.server.controller.proto.OperationRecord;
import dev.fdrepair.server.controller.proto.TableRecord;
import dev.fdrepair.server.handler.OperationHandler;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * Takes one open operation to its close, within one leadership. One task calls {@link #runToClose};
 * the other methods are thread-safe.
 */
final class OperationDriver {
  private static final Logger LOGGER = LoggerFactory.getLogger(OperationDriver.class);
  private static final Duration RETRY_DELAY_PER_ATTEMPT = Duration.ofMillis(50);
  private static final int MAX_RETRY_MULTIPLIER = 60;
  private static final Duration CATALOG_WAIT_TIMEOUT = Duration.ofMinutes(10);

  /**
   * A job may be what crashes its workers, so it is not repeated without limit. Attempts that lose
   * only single nodes do not count, but beyond this number of them the delays grow.
   */
  private static final int MAX_LOST_ATTEMPTS = 5;

  private static final Duration MAX_NODE_LOSS_DELAY = Duration.ofMinutes(1);

  /**
   * They take over 20 s, in which leaders leave a full disk. An operation holds its table's lock,
   * which a drop needs.
   */
  private static final int MAX_DISK_FAILURES = 30;

  /** Failures that are final for one attempt, but not for the operation. */
  private static final Set<ErrorCode> ATTEMPT_FAILURES =
      Set.of(ErrorCode.FENCED, ErrorCode.OUTCOME_UNKNOWN);

  private final Dependencies dependencies;
  private final Leadership leadership;
  private final long operationId;
  private final Cancellation stagingCancellation;
  private volatile Progress progress = Phase.SNAPSHOT;
  private Scheduler.@Nullable Timer deadlineTimer;

  /** Whether the workers of the latest attempt have run, or may have under an earlier leader. */
  private volatile boolean haveWorkersRun;

  /** {@code stager} is that of the operation's kind. */
  record Dependencies(
      Scheduler scheduler, Controller controller, Participants participants, Stager stager) {}

  OperationDriver(Dependencies dependencies, Leadership leadership, long operationId) {
    this.dependencies = dependencies;
    this.leadership = leadership;
    this.operationId = operationId;
    this.stagingCancellation = new Cancellation(dependencies.scheduler());
  }

  /** Returns what the operation is doing or waiting for. */
  Progress getProgress() {
    return progress;
  }

  /** Aborts the operation with {@code reason} after {@code timeout}. Replaces the last deadline. */
  synchronized void setDeadline(Duration timeout, String reason) {
    cancelDeadline();
    deadlineTimer =
        dependencies
            .scheduler()
            .schedule(
                timeout,
                () ->
                    cancelStaging(
                        new FdRepairException(
                            ErrorCode.TIMEOUT, reason + " (" + progress.getLabel() + ")")));
  }

  /** Interrupts every step before the decision. */
  void cancelStaging(FdRepairException reason) {
    cancelDeadline();
    stagingCancellation.cancel(reason);
  }

  void runToClose() {
    try {
      runPhases();
    } catch (FdRepairException failure) {
      // A promoted controller forgets some operations, possibly after their drivers have started.
      if (dependencies.controller().getLocalCatalog().state().containsOperations(operationId)) {
        throw failure;
      }
    }
  }

  private void runPhases() {
    if (!getOperation().hasDecision()) {
      decideOperation();
    }
    cancelDeadline();
    OperationRecord operation = getOperation();
    PassStatistics.Builder statistics = PassStatistics.newBuilder();
    runPhase(
        Phase.COMMIT,
        statistics,
        () ->
            statistics.mergeFrom(
                dependencies
                    .participants()
                    .finishAll(
                        operation,
                        computeRetention(operation),
                        precedesRecovery(operation),
                        leadership.getCancellation())));
    executeCommand(
        "close",
        CatalogCommand.newBuilder()
            .setClose(
                CloseOperation.newBuilder().setOperationId(operationId).setStatistics(statistics)));
    // One line per scheduled pass would grow the log file without bound.
    LOGGER
        .atLevel(operation.getScheduled() ? Level.DEBUG : Level.INFO)
        .log(
            "Operation {} ({} of table {}) ended as {} after {} attempts",
            operationId,
            operation.getKind(),
            operation.getTable().getName(),
            operation.getDecision().getOutcome(),
            operation.getAttempt());
  }

  private void decideOperation() {
    DecideOperation.Builder decision;
    try {
      decision = runAttempts();
    } catch (FdRepairException failure) {
      decision =
          DecideOperation.newBuilder()
              .setOutcome(Outcome.ABORTED)
              .setAbortReason(failure.getMessage())
              .setRetryable(failure.getCode().isRetryable());
    }
    executeCommand(
        "decide", CatalogCommand.newBuilder().setDecide(decision.setOperationId(operationId)));
    // A joint operation commits only when the last one of its job is prepared too.
    while (!getOperation().hasDecision()) {
      leadership
          .getCancellation()
          .await(
              dependencies
                  .controller()
                  .awaitCatalog(
                      catalog -> catalog.getOperation(operationId).hasDecision(),
                      CATALOG_WAIT_TIMEOUT));
    }
  }

  private DecideOperation.Builder runAttempts() {
    int diskFailureCount = 0;
    int nodeLossCount = 0;
    var stability = new ClusterStability(dependencies.scheduler(), leadership.getLiveness());
    for (int failureCount = 1; ; failureCount++) {
      try {
        return runAttempt(failureCount == 1 && getOperation().getAttempt() > 0);
      } catch (FdRepairException failure) {
        stability.recordFailedAttempt();
        stagingCancellation.throwIfCancelled();
        if (!failure.getCode().isRetryable() && !ATTEMPT_FAILURES.contains(failure.getCode())) {
          throw failure;
        }
        if (failure instanceof NodeLostException) {
          haveWorkersRun = false;
          nodeLossCount++;
        }
        if (countLostAttempts() >= MAX_LOST_ATTEMPTS) {
          throw new FdRepairException(
              ErrorCode.ABORTED,
              "the pass was abandoned, because %d attempts have failed while computing: %s"
                  .formatted(MAX_LOST_ATTEMPTS, failure.getMessage()),
              failure);
        }
        if (failure.getCode() == ErrorCode.IO_ERROR && ++diskFailureCount >= MAX_DISK_FAILURES) {
          throw failure;
        }
        LOGGER.info("Operation {} starts another attempt: {}", operationId, failure.getMessage());
        progress = new Progress.Waiting(failure.getMessage());
      }
      if (countLostAttempts() == MAX_LOST_ATTEMPTS - 1) {
        progress = ClusterStability.WAITING;
        stability.awaitStableNodes(stagingCancellation);
      }
      if (nodeLossCount > MAX_LOST_ATTEMPTS) {
        Duration delay =
            Duration.ofSeconds(LongMath.saturatedPow(2, nodeLossCount - MAX_LOST_ATTEMPTS));
        stagingCancellation.sleep(Comparators.min(delay, MAX_NODE_LOSS_DELAY));
      }
      stagingCancellation.sleep(
          RETRY_DELAY_PER_ATTEMPT.multipliedBy(Math.min(failureCount, MAX_RETRY_MULTIPLIER)));
    }
  }

  /** Includes the latest attempt, which has failed. */
  private int countLostAttempts() {
    return getOperation().getLostAttemptCount() + (haveWorkersRun ? 1 : 0);
  }

  private DecideOperation.Builder runAttempt(boolean isInherited) {
    Participants participants = dependencies.participants();
    PassStatistics.Builder statistics = PassStatistics.newBuilder();
    if (getOperation().getAttempt() == 0) {
      runPhase(
          Phase.SNAPSHOT,
          statistics,
          () -> participants.beginAll(getOperation(), stagingCancellation));
    }
    StagingAttempt attempt = openAttempt(isInherited);
    Stager.Result staged;
    try (var _ = startSpan(Phase.STAGE.getLabel())) {
      staged = dependencies.stager().stageChange(attempt);
    }
    statistics.mergeFrom(staged.statistics());
    if (staged.outcome() == Outcome.COMMITTED
        && !OperationHandler.of(attempt.operation()).replacesStore()) {
      runPhase(
          Phase.PREPARE,
          statistics,
          dependencies.stager().hasEmptyPatches(staged)
              ? () -> participants.prepareEmptyPatches(attempt.operation(), stagingCancellation)
              : () -> participants.prepareAll(attempt.operation(), stagingCancellation));
    }
    DecideOperation.Builder decision = DecideOperation.newBuilder();
    staged.redaction().ifPresent(decision::setRedaction);
    return decision
        .setOutcome(staged.outcome())
        .setAttempt(attempt.operation().getAttempt())
        .setAbortReason(staged.abortReason())
        .setStatistics(statistics);
  }

  private StagingAttempt openAttempt(boolean isInherited) {
    Catalog catalog =
        isInherited
            ? dependencies.controller().getLocalCatalog()
            : executeCommand(
                "attempt",
                haveWorkersRun
                    ? CatalogCommand.newBuilder().setReplaceLostAttempt(operationId)
                    : CatalogCommand.newBuilder().setStartAttempt(operationId));
    OperationRecord operation = catalog.getOperation(operationId);
    TableRecord table =
        catalog
            .findTable(operation.getTable().getName())
            .orElseThrow(() ->
                new FdRepairException(
                    ErrorCode.ABORTED, "operation " + operationId + " is decided"));
    progress = Phase.STAGE;
    haveWorkersRun = isInherited && dependencies.stager().runsWorkers();
    return new StagingAttempt(
        operation, table, isInherited, leadership, stagingCancellation, this::recordJobProgress);
  }

  private void recordJobProgress(Progress jobProgress) {
    progress = jobProgress;
    if (jobProgress instanceof Phase && !jobProgress.equals(Phase.OPEN)) {
      haveWorkersRun = true;
    }
  }

  private void runPhase(Phase phase, PassStatistics.Builder statistics, Runnable step) {
    progress = phase;
    long startNanos = dependencies.scheduler().getNanoTime();
    try (var _ = startSpan(phase.getLabel())) {
      step.run();
    }
    if (!OperationHandler.of(getOperation()).continuesDryRun()) {
      long elapsedNanos = dependencies.scheduler().getNanoTime() - startNanos;
      statistics.addPhases(
          PhaseTime.newBuilder().setName(phase.getLabel()).setSeconds(elapsedNanos / 1e9));
    }
  }

  private Retention computeRetention(OperationRecord operation) {
    Catalog catalog = dependencies.controller().getLocalCatalog();
    Retention retention =
        catalog
            .findTable(operation.getTable().getName())
            .filter(table -> table.getLockOperationId() == operationId)
            .map(table -> leadership.getVersionPins().computeRetention(catalog, table))
            .orElse(Retention.getDefaultInstance());
    dependencies.controller().confirmLeadership(leadership);
    return retention;
  }

  private boolean precedesRecovery(OperationRecord operation) {
    return dependencies
        .controller()
        .getLocalCatalog()
        .findTable(operation.getTable().getName())
        .filter(table -> table.getRecoveryVersion() > 0)
        .isPresent();
  }

  private OperationRecord getOperation() {
    return dependencies.controller().getLocalCatalog().getOperation(operationId);
  }

  /** A deposed leader proposes nothing more, so losing the leadership never aborts an operation. */
  @CanIgnoreReturnValue
  private Catalog executeCommand(String phase, CatalogCommand.Builder command) {
    leadership.getCancellation().throwIfCancelled();
    List<String> files = PassRedactor.listNewFiles(command.getDecide().getRedaction());
    try (var _ = startSpan(phase)) {
      return leadership
          .getCancellation()
          .await(dependencies.controller().executeCommand(command, files));
    }
  }

  private Trace.Span startSpan(String phase) {
    OperationRecord operation = getOperation();
    return Trace.startSpan(
            dependencies.scheduler(), "controller", operationId, operation.getAttempt(), phase)
        .setField("kind", operation.getKind());
  }

  private synchronized void cancelDeadline() {
    if (deadlineTimer != null) {
      deadlineTimer.cancel();
    }
  }
}
