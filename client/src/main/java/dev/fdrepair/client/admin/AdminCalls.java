package dev.fdrepair.client.admin;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.Empty;
import com.google.protobuf.MessageLite;
import dev.fdrepair.client.admin.proto.OperationStatus;
import dev.fdrepair.client.controller.ControllerClient;
import dev.fdrepair.client.controller.ControllerMethods;
import dev.fdrepair.client.controller.proto.OperationId;
import dev.fdrepair.client.controller.proto.Outcome;
import dev.fdrepair.client.controller.proto.TableDescriptor;
import dev.fdrepair.client.routing.ChangeOutcomes;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.UnicodeText;
import dev.fdrepair.core.env.Environment;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.rpc.Method;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Blocking calls to the controller's leader.
 *
 * @param readTimeout the limit for one {@link #callLeader}, including its retries
 * @param extendsLockWait says after each {@link #LOCK_TIMEOUT} whether to wait for another
 */
record AdminCalls(
    Environment environment,
    ControllerClient controller,
    ExpectedTable expectedTable,
    Duration readTimeout,
    BooleanSupplier extendsLockWait) {
  /** The leader delays each TABLE_LOCKED response, so the retries until then need no backoff. */
  private static final Duration LOCK_TIMEOUT = Duration.ofSeconds(60);

  AdminCalls withExpectedTable(ExpectedTable table) {
    return new AdminCalls(environment, controller, table, readTimeout, extendsLockWait);
  }

  AdminCalls withReadTimeout(Duration timeout) {
    return new AdminCalls(environment, controller, expectedTable, timeout, extendsLockWait);
  }

  AdminCalls withLockWait(BooleanSupplier extendsWait) {
    return new AdminCalls(environment, controller, expectedTable, readTimeout, extendsWait);
  }

  static String checkTableName(String table) {
    return UnicodeText.checkEncodable(table, "the table name");
  }

  long createRequestId() {
    return environment.random().nextLong();
  }

  /** A request that carries the id cannot, if it is delayed, affect a later table of that name. */
  long fetchTableId(String table) {
    return expectedTable.tableId() != 0
        ? expectedTable.tableId()
        : environment.scheduler().await(controller.getTable(checkTableName(table))).getTableId();
  }

  @CanIgnoreReturnValue
  <Q extends MessageLite, R extends MessageLite> R callLeader(Method<Q, R> method, Q request) {
    return retryWhileLocked(
        () -> environment.scheduler().await(controller.callLeader(method, request, readTimeout)));
  }

  /** Makes a change. Any error other than OUTCOME_UNKNOWN means that it was not made. */
  @CanIgnoreReturnValue
  <Q extends MessageLite, R extends MessageLite> R changeState(Method<Q, R> method, Q request) {
    return retryWhileLocked(() ->
        ChangeOutcomes.awaitChange(
            environment.scheduler(), () -> controller.changeState(method, request)));
  }

  /**
   * Like {@link #changeState(Method, MessageLite)}, for a request that must apply at most once.
   * {@code requestFactory} receives its known position, which advances while the table is locked
   * and no attempt may have been executed.
   */
  @CanIgnoreReturnValue
  <Q extends MessageLite, R extends MessageLite> R changeStateOnce(
      Method<Q, R> method, LongFunction<Q> requestFactory) {
    Scheduler scheduler = environment.scheduler();
    var ambiguousRequest = new AtomicReference<Q>();
    return retryWhileLocked(() -> {
      Q request =
          Objects.requireNonNullElseGet(
              ambiguousRequest.get(),
              () ->
                  requestFactory.apply(
                      callLeader(ControllerMethods.GET_CATALOG_POSITION, Empty.getDefaultInstance())
                          .getValue()));
      try {
        return ChangeOutcomes.awaitChange(scheduler, () -> controller.changeState(method, request));
      } catch (FdRepairException failure) {
        if (failure.getCode() == ErrorCode.OUTCOME_UNKNOWN) {
          ambiguousRequest.set(request);
        }
        throw failure;
      }
    });
  }

  /** The wait for a lock outlasts an ambiguous attempt, but its failure is then ambiguous too. */
  private <R> R retryWhileLocked(Supplier<R> call) {
    Scheduler scheduler = environment.scheduler();
    long deadlineNanos = scheduler.getNanoTime() + LOCK_TIMEOUT.toNanos();
    boolean mayHaveExecuted = false;
    while (true) {
      try {
        return call.get();
      } catch (FdRepairException failure) {
        boolean isAmbiguous = failure.getCode() == ErrorCode.OUTCOME_UNKNOWN;
        ErrorCode lastCode =
            isAmbiguous && failure.getCause() instanceof FdRepairException cause
                ? cause.getCode()
                : failure.getCode();
        boolean hasExpired = scheduler.getNanoTime() - deadlineNanos > 0;
        if (lastCode != ErrorCode.TABLE_LOCKED || (hasExpired && !extendsLockWait.getAsBoolean())) {
          throw mayHaveExecuted ? ChangeOutcomes.createUnknownOutcomeError(failure) : failure;
        }
        if (hasExpired) {
          deadlineNanos = scheduler.getNanoTime() + LOCK_TIMEOUT.toNanos();
        }
        mayHaveExecuted |= isAmbiguous;
      }
    }
  }

  /** Repeats a long poll until a response satisfies {@code isFinal}, and returns that response. */
  <Q extends MessageLite, R extends MessageLite> R pollUntil(
      Method<Q, R> method, Q request, Predicate<R> isFinal) {
    R response;
    do {
      response = callLeader(method, request);
    } while (!isFinal.test(response));
    return response;
  }

  /**
   * Awaits the operation's decision. Returns the table after a commit, and throws ABORTED after an
   * abort and OUTCOME_UNKNOWN if the decision cannot be read.
   */
  @CanIgnoreReturnValue
  TableDescriptor awaitCommit(OperationId operation) {
    OperationStatus status =
        ChangeOutcomes.readOutcome(
            () -> pollUntil(AdminMethods.AWAIT_OPERATION, operation, OperationStatus::hasDecision));
    if (status.getDecision().getOutcome() != Outcome.COMMITTED) {
      throw new FdRepairException(ErrorCode.ABORTED, status.getAbortReason());
    }
    return status.getTable().toBuilder().setVersion(status.getDecision().getTableVersion()).build();
  }
}
