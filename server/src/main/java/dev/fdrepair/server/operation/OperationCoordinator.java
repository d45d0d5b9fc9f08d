package dev.fdrepair.server.operation;

import dev.fdrepair.client.admin.LoadOperation;
import dev.fdrepair.client.admin.proto.Pass;
import dev.fdrepair.client.admin.proto.PassStatistics;
import dev.fdrepair.client.controller.proto.OperationKind;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.Progress;
import dev.fdrepair.core.Progress.Phase;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.server.controller.Catalog;
import dev.fdrepair.server.controller.Controller;
import dev.fdrepair.server.controller.Leadership;
import dev.fdrepair.server.controller.PassHistory;
import dev.fdrepair.server.controller.proto.OperationRecord;
import dev.fdrepair.server.controller.proto.TableRecord;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Predicate;

/** Runs a driver for every open operation while this node leads the controller. Thread-safe. */
public final class OperationCoordinator {
  /**
   * The time that the shards have for a CREATE or DROP, and for a LOAD's markers and its commit.
   */
  private static final Duration COMMIT_TIMEOUT = Duration.ofSeconds(60);

  private static final Duration CATALOG_WAIT_TIMEOUT = Duration.ofMinutes(10);

  private final Scheduler scheduler;
  private final Controller controller;
  private final Participants participants;
  private final Stager repairStager;

  /** The drivers of the latest leadership, by operation id. */
  private volatile Map<Long, OperationDriver> currentDrivers = Map.of();

  public OperationCoordinator(
      Scheduler scheduler, Controller controller, Participants participants, Stager repairStager) {
    this.scheduler = scheduler;
    this.controller = controller;
    this.participants = participants;
    this.repairStager = repairStager;
  }

  /** Returns what an open operation is doing or waiting for. */
  public Progress getProgress(long operationId) {
    OperationDriver driver = currentDrivers.get(operationId);
    return driver == null ? Phase.START : driver.getProgress();
  }

  /** The leader task. It wakes on every change of the catalog. */
  public void driveOperations(Leadership leadership) {
    Map<Long, OperationDriver> drivers = new ConcurrentSkipListMap<>();
    currentDrivers = drivers;
    try {
      while (true) {
        Catalog catalog = controller.getLocalCatalog();
        updateDrivers(drivers, catalog, leadership);
        long position = catalog.state().getPosition();
        leadership
            .getCancellation()
            .await(
                controller.awaitCatalog(
                    next -> next.state().getPosition() != position, CATALOG_WAIT_TIMEOUT));
      }
    } catch (FdRepairException leadershipEnded) {
      drivers.values().forEach(driver -> driver.cancelStaging(leadershipEnded));
      throw leadershipEnded;
    }
  }

  /** Postpones the abort of a load whose client is alive. */
  void renewLoadLease(Catalog catalog, long operationId) {
    OperationDriver driver = currentDrivers.get(operationId);
    if (driver != null) {
      setDeadline(driver, catalog, catalog.getOperation(operationId));
    }
  }

  private void updateDrivers(
      Map<Long, OperationDriver> drivers, Catalog catalog, Leadership leadership) {
    List<OperationRecord> openOperations = catalog.listOpenOperations();
    for (OperationRecord operation : openOperations) {
      OperationDriver driver =
          drivers.computeIfAbsent(
              operation.getId(), _ -> startDriver(catalog, operation, leadership));
      if (operation.hasDecision()) {
        driver.cancelStaging(new FdRepairException(ErrorCode.ABORTED, "the operation is decided"));
      }
    }
    drivers.keySet().retainAll(openOperations.stream().map(OperationRecord::getId).toList());
  }

  private OperationDriver startDriver(
      Catalog catalog, OperationRecord operation, Leadership leadership) {
    var dependencies =
        new OperationDriver.Dependencies(scheduler, controller, participants, this::stageChange);
    var driver = new OperationDriver(dependencies, leadership, operation.getId());
    setDeadline(driver, catalog, operation);
    leadership.startTask("operation-" + operation.getId(), driver::runToClose);
    return driver;
  }

  private void setDeadline(OperationDriver driver, Catalog catalog, OperationRecord operation) {
    if (operation.hasDecision()) {
      return;
    }
    if (operation.getPassNumber() > 0) {
      TableRecord table = catalog.getTable(operation.getTable().getName());
      Pass pass = new PassHistory(table).getPass(operation.getPassNumber());
      long timeoutMillis = pass.getOptions().getTimeoutMillis();
      long elapsedMillis = controller.getPassClock().getAgeMillis(catalog, operation);
      driver.setDeadline(
          Duration.ofMillis(Math.max(0, timeoutMillis - elapsedMillis)),
          "the pass reached its timeout of " + timeoutMillis / 1e3 + " s");
    } else if (operation.getKind() == OperationKind.LOAD
        && operation.getAttempt() > 0
        && !operation.getCommitRequested()) {
      driver.setDeadline(
          LoadOperation.LEASE_DURATION, "the load's client or a shard is unreachable");
    } else {
      driver.setDeadline(COMMIT_TIMEOUT, "a shard is unavailable");
    }
  }

  private Stager.Result stageChange(StagingAttempt attempt) {
    return switch (attempt.operation().getKind()) {
      case REPAIR -> repairStager.stageChange(attempt);
      case UNDO -> stageUndo(attempt);
      case LOAD -> awaitCommitRequest(attempt);
      case CREATE, DROP, APPLY -> Stager.Result.forCommit(PassStatistics.getDefaultInstance());
      case OPERATION_KIND_UNSPECIFIED, UNRECOGNIZED ->
          throw new FdRepairException(
              ErrorCode.INTERNAL,
              "an operation of kind " + attempt.operation().getKind() + " has no staging step");
    };
  }

  private Stager.Result stageUndo(StagingAttempt attempt) {
    participants.stageUndoAll(attempt.operation(), attempt.cancellation());
    return Stager.Result.forCommit(PassStatistics.getDefaultInstance());
  }

  private Stager.Result awaitCommitRequest(StagingAttempt attempt) {
    Predicate<Catalog> isRequested =
        catalog -> catalog.getOperation(attempt.operation().getId()).getCommitRequested();
    Catalog catalog;
    do {
      catalog =
          attempt.cancellation().await(controller.awaitCatalog(isRequested, CATALOG_WAIT_TIMEOUT));
    } while (!isRequested.test(catalog));
    return Stager.Result.forCommit(PassStatistics.getDefaultInstance());
  }
}
