package dev.fdrepair.server.pass;

import dev.fdrepair.client.admin.proto.StartPassRequest;
import dev.fdrepair.core.env.Environment;
import dev.fdrepair.server.controller.Cancellation;
import dev.fdrepair.server.controller.Catalog;
import dev.fdrepair.server.controller.Controller;
import dev.fdrepair.server.controller.Leadership;
import dev.fdrepair.server.controller.proto.CatalogCommand;
import dev.fdrepair.server.controller.proto.TableRecord;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * Starts a table's scheduled pass when its interval has elapsed since the start of the table's last
 * pass, the table's lock is free and no client is waiting for it.
 */
public final class PassScheduler {
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(100);
  private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(10);

  private final Environment environment;
  private final Controller controller;

  public PassScheduler(Environment environment, Controller controller) {
    this.environment = environment;
    this.controller = controller;
  }

  /** The leader task. */
  public void startDuePasses(Leadership leadership) {
    Cancellation cancellation = leadership.getCancellation();
    while (true) {
      Catalog catalog =
          cancellation.await(controller.awaitCatalog(PassScheduler::hasSchedule, IDLE_TIMEOUT));
      for (TableRecord table : catalog.listTables()) {
        String name = table.getTable().getName();
        if (isDue(table) && !leadership.getLockWaiters().hasWaiter(name)) {
          // The command is rejected if a client has taken the lock or the schedule is now off.
          cancellation.await(startPass(name).exceptionally(_ -> catalog));
        }
      }
      cancellation.sleep(CHECK_INTERVAL);
    }
  }

  private CompletableFuture<Catalog> startPass(String table) {
    var request =
        StartPassRequest.newBuilder().setRequestId(environment.random().nextLong()).setTable(table);
    return controller.executeCommand(CatalogCommand.newBuilder().setStartScheduledPass(request));
  }

  private boolean isDue(TableRecord table) {
    long lastStartMillis =
        table.getPassesCount() == 0 ? 0 : table.getPassesList().getLast().getStartTimeMillis();
    return table.getScheduleIntervalMillis() > 0
        && table.getLockOperationId() == 0
        && environment.scheduler().getCurrentTimeMillis() - lastStartMillis
            >= table.getScheduleIntervalMillis();
  }

  private static boolean hasSchedule(Catalog catalog) {
    return catalog.listTables().stream().anyMatch(table -> table.getScheduleIntervalMillis() > 0);
  }
}
