package dev.fdrepair.server.operation;

import dev.fdrepair.server.controller.Catalog;
import dev.fdrepair.server.controller.Controller;
import dev.fdrepair.server.controller.Leadership;
import dev.fdrepair.server.controller.proto.CatalogCommand;
import java.time.Duration;
import java.util.List;

/** Begins a RECOVER for each table that needs one after a promotion, until one commits. */
public record TableRecoverer(Controller controller) {
  private static final Duration CATALOG_WAIT_TIMEOUT = Duration.ofMinutes(1);

  /** Lets the other shards' promotions arrive, and a drop take the lock between two attempts. */
  private static final Duration START_DELAY = Duration.ofSeconds(1);

  /** The leader task. */
  public void recoverTables(Leadership leadership) {
    while (true) {
      leadership
          .getCancellation()
          .await(
              controller.awaitCatalog(
                  catalog -> !listDueTables(catalog).isEmpty(), CATALOG_WAIT_TIMEOUT));
      leadership.getCancellation().sleep(START_DELAY);
      for (String table : listDueTables(controller.getLocalCatalog())) {
        leadership
            .getCancellation()
            .await(controller.executeCommand(CatalogCommand.newBuilder().setBeginRecovery(table)));
      }
    }
  }

  private static List<String> listDueTables(Catalog catalog) {
    return catalog.state().getTablesMap().values().stream()
        .filter(table -> table.getRecoveryVersion() > 0 && table.getLockOperationId() == 0)
        .map(table -> table.getTable().getName())
        .sorted()
        .toList();
  }
}
