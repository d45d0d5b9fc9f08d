package dev.fdrepair.server.operation;

import dev.fdrepair.client.admin.proto.PurgeRowRequest;
import dev.fdrepair.client.controller.proto.TableDescriptor;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.server.controller.Cancellation;
import dev.fdrepair.server.controller.Catalog;
import dev.fdrepair.server.controller.Controller;
import dev.fdrepair.server.controller.Leadership;
import dev.fdrepair.server.controller.proto.CatalogCommand;
import dev.fdrepair.server.controller.proto.TableRecord;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Begins a RECOVER for each table that needs one after a promotion, until one commits, and then
 * repeats the purges that its shards have missed.
 */
public record TableRecoverer(
    Controller controller, MissedChangeAdopter adopter, RandomGenerator random) {
  private static final Logger LOGGER = LoggerFactory.getLogger(TableRecoverer.class);
  private static final Duration CATALOG_WAIT_TIMEOUT = Duration.ofMinutes(1);

  /** Lets the other shards' promotions arrive, and a drop take the lock between two attempts. */
  private static final Duration START_DELAY = Duration.ofSeconds(1);

  /** It is short, because the promoted shards refuse writes until the last purge. */
  private static final Duration PURGE_DELAY = Duration.ofMillis(20);

  /** The leader task. */
  public void recoverTables(Leadership leadership) {
    Map<Long, Long> lastPurgeIdsByTable = new HashMap<>();
    while (true) {
      leadership
          .getCancellation()
          .await(
              controller.awaitCatalog(
                  catalog -> !listDueTables(catalog).isEmpty(), CATALOG_WAIT_TIMEOUT));
      // A purge that has failed, as on a full disk, would otherwise be repeated without a pause.
      boolean needsDelay =
          listDueTables(controller.getLocalCatalog()).stream()
              .anyMatch(table ->
                  table.getRecoveryVersion() > 0
                      || table.getMissedPurges(0).getOperationId()
                          == lastPurgeIdsByTable.getOrDefault(table.getTable().getTableId(), 0L));
      leadership.getCancellation().sleep(needsDelay ? START_DELAY : PURGE_DELAY);
      for (TableRecord table : listDueTables(controller.getLocalCatalog())) {
        if (table.getRecoveryVersion() > 0) {
          beginRecovery(table.getTable(), leadership.getCancellation());
        } else {
          lastPurgeIdsByTable.put(
              table.getTable().getTableId(), table.getMissedPurges(0).getOperationId());
          beginPurge(table, leadership);
        }
      }
    }
  }

  /** After a failure, the table stays due. */
  private void beginRecovery(TableDescriptor table, Cancellation cancellation) {
    try {
      adopter.adoptChanges(table, cancellation);
    } catch (FdRepairException failure) {
      cancellation.throwIfCancelled();
      LOGGER.debug("The recovery of table {} waits: {}", table.getName(), failure.getMessage());
      return;
    }
    cancellation.await(
        controller.executeCommand(CatalogCommand.newBuilder().setBeginRecovery(table.getName())));
  }

  /** If another operation takes the lock first, the table stays due. */
  private void beginPurge(TableRecord table, Leadership leadership) {
    var request =
        PurgeRowRequest.newBuilder()
            .setRequestId(random.nextLong())
            .setTable(table.getTable().getName())
            .setTableId(table.getTable().getTableId())
            .addAllKey(table.getMissedPurges(0).getKeyList());
    leadership
        .getCancellation()
        .await(
            controller
                .executeCommand(CatalogCommand.newBuilder().setBeginPurge(request))
                .handle((_, _) -> true));
  }

  private static List<TableRecord> listDueTables(Catalog catalog) {
    return catalog.state().getTablesMap().values().stream()
        .filter(table -> table.getRecoveryVersion() > 0 || table.getMissedPurgesCount() > 0)
        .filter(table -> table.getLockOperationId() == 0)
        .sorted(Comparator.comparing(table -> table.getTable().getName()))
        .toList();
  }
}
