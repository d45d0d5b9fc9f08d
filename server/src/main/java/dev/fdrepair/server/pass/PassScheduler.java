package dev.fdrepair.server.pass;

import com.google.common.collect.Comparators;
import dev.fdrepair.client.admin.proto.Pass;
import dev.fdrepair.client.admin.proto.StartPassRequest;
import dev.fdrepair.core.env.Environment;
import dev.fdrepair.server.controller.Cancellation;
import dev.fdrepair.server.controller.Catalog;
import dev.fdrepair.server.controller.Controller;
import dev.fdrepair.server.controller.Leadership;
import dev.fdrepair.server.controller.PassHistory;
import dev.fdrepair.server.controller.proto.CatalogCommand;
import dev.fdrepair.server.controller.proto.TableRecord;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * Starts a table's scheduled pass when its interval has elapsed since the start of the table's last
 * scheduled pass or committed repair, the table's lock is free, no client is waiting for it and its
 * index is not being updated.
 */
public final class PassScheduler {
  private static final Duration RETRY_DELAY = Duration.ofMillis(100);
  private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(10);

  private final Environment environment;
  private final Controller controller;
  private final IndexScheduler indexes;

  public PassScheduler(Environment environment, Controller controller, IndexScheduler indexes) {
    this.indexes = indexes;
    this.environment = environment;
    this.controller = controller;
  }

  /** The leader task. */
  public void startDuePasses(Leadership leadership) {
    Cancellation cancellation = leadership.getCancellation();
    while (true) {
      Catalog catalog = controller.getLocalCatalog();
      Duration timeout = IDLE_TIMEOUT;
      for (TableRecord table : catalog.listTables()) {
        if (table.getScheduleIntervalMillis() == 0 || table.getLockOperationId() != 0) {
          continue;
        }
        String name = table.getTable().getName();
        Duration delay = getTimeUntilDue(table);
        if (!delay.isPositive()
            && !leadership.getLockWaiters().hasWaiter(name)
            && !indexes.pausesSchedule(table)) {
          // The command is rejected if a client has taken the lock or the schedule is now off.
          cancellation.await(startPass(name).exceptionally(_ -> catalog));
        }
        timeout = Comparators.min(timeout, delay.isPositive() ? delay : RETRY_DELAY);
      }
      long position = catalog.state().getPosition();
      cancellation.await(
          controller.awaitCatalog(next -> next.state().getPosition() != position, timeout));
    }
  }

  private CompletableFuture<Catalog> startPass(String table) {
    var request =
        StartPassRequest.newBuilder().setRequestId(environment.random().nextLong()).setTable(table);
    return controller.executeCommand(CatalogCommand.newBuilder().setStartScheduledPass(request));
  }

  /** A last start in the future, after a step of the clock, does not suspend the schedule. */
  private Duration getTimeUntilDue(TableRecord table) {
    long nowMillis = environment.scheduler().getCurrentTimeMillis();
    long repairStartMillis =
        new PassHistory(table).findLastCommittedRepair().map(Pass::getStartTimeMillis).orElse(0L);
    long elapsedMillis =
        Math.min(
            Math.abs(nowMillis - repairStartMillis),
            Math.abs(nowMillis - table.getScheduledStartMillis()));
    return Duration.ofMillis(table.getScheduleIntervalMillis() - elapsedMillis);
  }
}
