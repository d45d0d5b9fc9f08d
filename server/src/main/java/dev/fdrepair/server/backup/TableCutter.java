package dev.fdrepair.server.backup;

import dev.fdrepair.client.controller.proto.Outcome;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.server.controller.Catalog;
import dev.fdrepair.server.controller.Controller;
import dev.fdrepair.server.controller.JointDecisions;
import dev.fdrepair.server.controller.proto.BackupCommand;
import dev.fdrepair.server.controller.proto.BackupJob;
import dev.fdrepair.server.controller.proto.BeginCut;
import dev.fdrepair.server.controller.proto.CatalogCommand;
import dev.fdrepair.server.controller.proto.OperationRecord;
import dev.fdrepair.server.controller.proto.TableRecord;
import dev.fdrepair.server.operation.Stager;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Takes the cuts of all tables at one instant, for which it needs all of their locks. It waits for
 * the locked tables first, and gives its locks back if the others take too long.
 */
final class TableCutter {
  private static final Duration INITIAL_HOLD_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

  /** A recovery that takes longer needs an operator. */
  private static final Duration RECOVERY_TIMEOUT = Duration.ofMinutes(2);

  private final JobRun run;
  private final BackupContext context;
  private final Controller controller;

  /** It doubles at each expiry, so that tables which are never free together still get a cut. */
  private Duration holdTimeout = INITIAL_HOLD_TIMEOUT;

  /** A committed BACKUP operation, and its table's record while it had the lock. */
  record Cut(OperationRecord operation, TableRecord table) {}

  TableCutter(JobRun run) {
    this.run = run;
    this.context = run.getContext();
    this.controller = context.controller();
  }

  /** Returns the cuts in order of name. Another call may succeed after ABORTED. */
  List<Cut> takeCuts() {
    if (!run.getJob().getHasJointDecision()) {
      return takeSeparateCuts();
    }
    while (true) {
      run.executeCommand(BackupCommand.newBuilder().setResetCuts(true), List.of());
      awaitClose();
      Optional<Catalog> locked = lockTables();
      if (locked.isPresent()) {
        List<TableRecord> tables = locked.get().listTables();
        if (tables.isEmpty() || awaitCommit(tables.size())) {
          return tables.stream()
              .map(table -> new Cut(locked.get().getOperation(table.getLockOperationId()), table))
              .toList();
        }
      }
    }
  }

  /**
   * Returns a catalog in which the job has every table's lock, or nothing if it must start again.
   */
  private Optional<Catalog> lockTables() {
    long holdStartNanos = context.scheduler().getNanoTime();
    long recoveryStartNanos = holdStartNanos;
    Set<String> awaitedNames = Set.of();
    while (true) {
      Catalog catalog = controller.getLocalCatalog();
      BackupJob job = catalog.state().getBackup().getRunningJob();
      List<TableRecord> missingTables = JointDecisions.listMissingTables(catalog);
      checkNotAborted(job);
      if (job.hasCommittedTableCount()) {
        return Optional.empty();
      }
      if (missingTables.isEmpty()) {
        return Optional.of(catalog);
      }
      boolean hasLocks = !JointDecisions.listMembers(catalog).isEmpty();
      if (!hasLocks) {
        holdStartNanos = context.scheduler().getNanoTime();
      } else if (hasElapsed(holdTimeout, holdStartNanos)) {
        holdTimeout = holdTimeout.multipliedBy(2);
        return Optional.empty();
      }
      Optional<TableRecord> unrecovered =
          missingTables.stream().filter(table -> table.getRecoveryVersion() > 0).findFirst();
      if (unrecovered.isEmpty()) {
        recoveryStartNanos = context.scheduler().getNanoTime();
      } else if (hasElapsed(RECOVERY_TIMEOUT, recoveryStartNanos)) {
        throw new FdRepairException(
            ErrorCode.FAILED_PRECONDITION,
            "table \"%s\" has not recovered from the loss of replicas; run `cluster recover`, or drop it"
                .formatted(unrecovered.get().getTable().getName()));
      }
      List<TableRecord> nextTables = selectNextTables(missingTables, awaitedNames, hasLocks);
      awaitedNames =
          nextTables.stream().map(table -> table.getTable().getName()).collect(Collectors.toSet());
      Optional<Catalog> locked = requestLocks(nextTables);
      if (locked.isPresent()) {
        return locked;
      }
    }
  }

  /**
   * The oldest operation is the likeliest to last long, so no lock is held while it runs. The job
   * keeps requesting the tables of {@code awaitedNames}, or it would lose its position in their
   * queues.
   */
  private static List<TableRecord> selectNextTables(
      List<TableRecord> missingTables, Set<String> awaitedNames, boolean hasLocks) {
    Predicate<TableRecord> isAwaited = table -> awaitedNames.contains(table.getTable().getName());
    List<TableRecord> busyTables =
        missingTables.stream()
            .filter(table ->
                table.getLockOperationId() != 0
                    || table.getRecoveryVersion() > 0
                    || isAwaited.test(table))
            .sorted(
                Comparator.comparing(isAwaited.negate()::test)
                    .thenComparingLong(TableRecord::getLockOperationId))
            .limit(hasLocks ? Long.MAX_VALUE : 1)
            .toList();
    return busyTables.isEmpty() ? missingTables : busyTables;
  }

  /** The cuts may commit directly after the last lock, so this returns that command's catalog. */
  private Optional<Catalog> requestLocks(List<TableRecord> tables) {
    List<CompletableFuture<Optional<Catalog>>> requests =
        tables.stream().map(table -> requestLock(table.getTable().getName())).toList();
    List<Catalog> results =
        run.getCancellation().awaitAll(requests).stream().flatMap(Optional::stream).toList();
    if (tables.stream().anyMatch(table -> table.getRecoveryVersion() > 0)) {
      run.getCancellation().sleep(POLL_INTERVAL);
    }
    return results.stream()
        .filter(catalog -> JointDecisions.listMissingTables(catalog).isEmpty())
        .findFirst();
  }

  private CompletableFuture<Optional<Catalog>> requestLock(String name) {
    BackupCommand.Builder command = createBeginCut(name).setJobId(run.getJob().getId());
    return controller
        .executeWhenUnlocked(name, CatalogCommand.newBuilder().setBackup(command))
        .thenApply(Optional::of)
        .exceptionally(cause -> {
          FdRepairException failure = FdRepairException.from(cause);
          if (!failure.getCode().isRetryable() && failure.getCode() != ErrorCode.TABLE_NOT_FOUND) {
            throw failure;
          }
          run.setPhase("waiting: " + failure.getMessage());
          return Optional.empty();
        });
  }

  /** Returns false if another table has appeared, which the cuts would lack. */
  private boolean awaitCommit(int tableCount) {
    run.setPhase("taking a cut of all tables");
    Predicate<Catalog> hasEnded =
        catalog ->
            JointDecisions.listMembers(catalog).isEmpty() || !JointDecisions.isComplete(catalog);
    Stager.Deadline deadline = Stager.Deadline.COMMIT;
    Catalog catalog =
        run.getCancellation().await(controller.awaitCatalog(hasEnded, deadline.timeout()));
    BackupJob job = catalog.state().getBackup().getRunningJob();
    checkNotAborted(job);
    if (!hasEnded.test(catalog)) {
      throw createFailure(deadline.reason());
    }
    if (job.getCommittedTableCount() != tableCount) {
      return false;
    }
    awaitClose();
    return true;
  }

  private void awaitClose() {
    run.awaitCatalog(
        next -> next.listOpenOperations().stream().noneMatch(OperationRecord::getIsJoint));
  }

  private static void checkNotAborted(BackupJob job) {
    if (job.hasAbortReason()) {
      throw createFailure(job.getAbortReason());
    }
  }

  private static FdRepairException createFailure(String reason) {
    return new FdRepairException(ErrorCode.ABORTED, "cannot take a cut of the tables: " + reason);
  }

  /** Until an upgrade is finalized, each table has a cut of its own. */
  private List<Cut> takeSeparateCuts() {
    SortedMap<String, Cut> cutsByName = new TreeMap<>();
    while (true) {
      Optional<String> missingName =
          run.confirmRunning().listTables().stream()
              .map(table -> table.getTable().getName())
              .filter(name -> !cutsByName.containsKey(name))
              .findFirst();
      if (missingName.isEmpty()) {
        return List.copyOf(cutsByName.values());
      }
      try {
        cutsByName.put(missingName.get(), takeSeparateCut(missingName.get()));
      } catch (FdRepairException failure) {
        if (failure.getCode() != ErrorCode.TABLE_NOT_FOUND) {
          throw failure;
        }
      }
    }
  }

  private Cut takeSeparateCut(String name) {
    run.setPhase("taking a cut of " + name);
    BackupCommand.Builder command = createBeginCut(name);
    Catalog catalog = run.executeCommand(command, List.of());
    long operationId =
        catalog.findOperationByRequest(command.getBeginCut().getRequestId()).orElseThrow().getId();
    TableRecord table = catalog.getTable(name);
    if (table.getLockOperationId() != operationId) {
      throw new FdRepairException(
          ErrorCode.TIMEOUT, "the cut of table \"" + name + "\" ended before its record was read");
    }
    OperationRecord operation =
        run.awaitCatalog(next -> next.getOperation(operationId).hasClosePosition())
            .getOperation(operationId);
    if (operation.getDecision().getOutcome() != Outcome.COMMITTED) {
      throw new FdRepairException(
          ErrorCode.ABORTED,
          "cannot take a cut of table \"%s\": %s".formatted(name, operation.getAbortReason()));
    }
    return new Cut(operation, table);
  }

  private BackupCommand.Builder createBeginCut(String name) {
    long requestId = context.environment().random().nextLong();
    return BackupCommand.newBuilder()
        .setBeginCut(BeginCut.newBuilder().setTable(name).setRequestId(requestId));
  }

  private boolean hasElapsed(Duration timeout, long startNanos) {
    return context.scheduler().getNanoTime() - startNanos > timeout.toNanos();
  }
}
