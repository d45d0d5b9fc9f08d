package dev.fdrepair.server.operation;

import dev.fdrepair.client.admin.proto.Pass;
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
import java.util.function.Function;

/**
 * Runs a driver for every open operation while this node leads the controller. The driver of a load
 * also serves the loads that join it. Thread-safe.
 */
public final class OperationCoordinator {
  private static final Duration CATALOG_WAIT_TIMEOUT = Duration.ofMinutes(10);

  private final Scheduler scheduler;
  private final Controller controller;
  private final Participants participants;
  private final Function<OperationKind, Stager> stagers;

  /** The drivers of the latest leadership, by operation id. */
  private volatile Map<Long, OperationDriver> currentDrivers = Map.of();

  public OperationCoordinator(
      Scheduler scheduler,
      Controller controller,
      Participants participants,
      Function<OperationKind, Stager> stagers) {
    this.scheduler = scheduler;
    this.controller = controller;
    this.participants = participants;
    this.stagers = stagers;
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

  /** Postpones the abort or the exclusion of a load whose client is alive. */
  void renewLoadLease(Catalog catalog, long operationId) {
    OperationRecord load = catalog.getOperation(operationId);
    OperationRecord first = load;
    if (load.getFirstOperationId() != 0) {
      if (load.hasDecision()) {
        return;
      }
      first = catalog.getOperation(load.getFirstOperationId());
      stagers.apply(OperationKind.LOAD).renewMemberLease(operationId);
      // Only the first load's own client keeps it open until it has requested its commit.
      if (!first.getCommitRequested()) {
        return;
      }
    }
    OperationDriver driver = currentDrivers.get(first.getId());
    if (driver != null) {
      setDeadline(driver, catalog, first);
    }
  }

  private void updateDrivers(
      Map<Long, OperationDriver> drivers, Catalog catalog, Leadership leadership) {
    List<OperationRecord> openOperations =
        catalog.listOpenOperations().stream()
            .filter(operation -> operation.getFirstOperationId() == 0)
            .toList();
    for (OperationRecord operation : openOperations) {
      OperationDriver driver =
          drivers.computeIfAbsent(
              operation.getId(), _ -> startDriver(catalog, operation, leadership));
      if (operation.hasDecision()) {
        driver.cancelStaging(
            new FdRepairException(
                ErrorCode.ABORTED, "operation " + operation.getId() + " is decided"));
      }
    }
    drivers.keySet().retainAll(openOperations.stream().map(OperationRecord::getId).toList());
  }

  private OperationDriver startDriver(
      Catalog catalog, OperationRecord operation, Leadership leadership) {
    var dependencies =
        new OperationDriver.Dependencies(
            scheduler, controller, participants, stagers.apply(operation.getKind()));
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
    } else {
      Stager.Deadline deadline = stagers.apply(operation.getKind()).getDeadline(operation);
      driver.setDeadline(deadline.timeout(), deadline.reason());
    }
  }
}
