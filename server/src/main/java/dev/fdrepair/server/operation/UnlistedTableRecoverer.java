package dev.fdrepair.server.operation;

import dev.fdrepair.client.controller.proto.OperationKind;
import dev.fdrepair.client.controller.proto.Outcome;
import dev.fdrepair.client.controller.proto.TableDescriptor;
import dev.fdrepair.client.routing.LeaderRouter;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.server.controller.Cancellation;
import dev.fdrepair.server.controller.Catalog;
import dev.fdrepair.server.controller.Controller;
import dev.fdrepair.server.controller.Leadership;
import dev.fdrepair.server.controller.proto.CatalogCommand;
import dev.fdrepair.server.controller.proto.Promotions;
import dev.fdrepair.server.controller.proto.TableRecord;
import dev.fdrepair.server.shard.ShardOperations;
import dev.fdrepair.server.shard.UnlistedTableService;
import dev.fdrepair.server.shard.proto.OperationCommand;
import dev.fdrepair.server.shard.proto.ShardCommand;
import dev.fdrepair.server.shard.proto.UnlistedTables;
import dev.fdrepair.server.shard.proto.UnlistedTablesRequest;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * After a promotion, shards may have tables that the catalog lacks, and would accept writes that
 * nobody can read. The catalog adopts one whose creation it has lost, and the shards drop any
 * other.
 */
public record UnlistedTableRecoverer(
    Scheduler scheduler, Controller controller, LeaderRouter router) {
  private static final Logger LOGGER = LoggerFactory.getLogger(UnlistedTableRecoverer.class);
  private static final Duration CATALOG_WAIT_TIMEOUT = Duration.ofMinutes(1);
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration RETRY_DELAY = Duration.ofMillis(500);

  /** For so long, a table waits for the drop of an earlier one that has its name. */
  private static final Duration NAME_TIMEOUT = Duration.ofSeconds(20);

  /** The leader task. */
  public void recoverTables(Leadership leadership) {
    while (true) {
      leadership
          .getCancellation()
          .await(
              controller.awaitCatalog(
                  catalog -> catalog.state().hasPromotions(), CATALOG_WAIT_TIMEOUT));
      long nameDeadlineNanos = scheduler.getNanoTime() + NAME_TIMEOUT.toNanos();
      while (controller.getLocalCatalog().state().hasPromotions()) {
        try {
          reconcileTables(
              leadership.getCancellation(), scheduler.getNanoTime() - nameDeadlineNanos < 0);
        } catch (FdRepairException failure) {
          LOGGER.debug("The search for unlisted tables starts again: {}", failure.getMessage());
          nameDeadlineNanos = scheduler.getNanoTime() + NAME_TIMEOUT.toNanos();
        }
        leadership.getCancellation().sleep(RETRY_DELAY);
      }
    }
  }

  /** The catalog has a new table before any shard does, so it is read last. */
  private void reconcileTables(Cancellation cancellation, boolean awaitsNames) {
    Promotions promotions = controller.getLocalCatalog().state().getPromotions();
    Map<Long, UnlistedTables.Table> tablesById = readUnlistedTables(cancellation);
    Catalog catalog = cancellation.await(controller.readCatalog());
    listTableIds(catalog).forEach(tablesById::remove);
    for (UnlistedTables.Table unlisted : tablesById.values()) {
      TableDescriptor table = unlisted.getTable();
      Optional<TableRecord> namesake = catalog.findTable(table.getName());
      if (table.getVersion() == 0
          || !promotions.hasLostAfterPosition()
          || unlisted.getLatestOperationId() <= promotions.getLostAfterPosition()) {
        dropTable(table.getTableId(), cancellation);
      } else if (!awaitsNames
          || namesake.filter(record -> record.getRecoveryVersion() > 0).isEmpty()) {
        String name =
            namesake.isEmpty() && !table.getName().isEmpty()
                ? table.getName()
                : "recovered_" + table.getTableId();
        LOGGER.warn(
            "The controller has missed the creation of table \"{}\", and lists it as \"{}\"",
            table.getName(),
            name);
        cancellation.await(
            controller.executeCommand(
                CatalogCommand.newBuilder().setAdoptTable(table.toBuilder().setName(name))));
      }
    }
    if (tablesById.isEmpty()) {
      cancellation.await(
          controller.executeCommand(CatalogCommand.newBuilder().setFinishPromotions(promotions)));
    }
  }

  /** Returns each table as the shard that is the furthest ahead has it. */
  private Map<Long, UnlistedTables.Table> readUnlistedTables(Cancellation cancellation) {
    UnlistedTablesRequest.Builder request =
        UnlistedTablesRequest.newBuilder()
            .addAllListedTableIds(listTableIds(controller.getLocalCatalog()));
    Comparator<UnlistedTables.Table> progressOrder =
        Comparator.comparingLong(
                (UnlistedTables.Table unlisted) -> unlisted.getTable().getVersion())
            .thenComparingLong(UnlistedTables.Table::getLatestOperationId);
    List<UnlistedTables> responses =
        cancellation.awaitAll(
            streamShards()
                .map(shard ->
                    router.callLeader(
                        shard,
                        UnlistedTableService.LIST_TABLES,
                        request.setShard(shard).build(),
                        CALL_TIMEOUT))
                .toList());
    Map<Long, UnlistedTables.Table> tablesById = new TreeMap<>();
    responses.stream()
        .flatMap(response -> response.getTablesList().stream())
        .forEach(table ->
            tablesById.merge(
                table.getTable().getTableId(), table, BinaryOperator.maxBy(progressOrder)));
    return tablesById;
  }

  private void dropTable(long tableId, Cancellation cancellation) {
    OperationCommand.Builder step = OperationCommand.newBuilder();
    step.getOperationBuilder().setTableId(tableId).setKind(OperationKind.DROP);
    step.getFinishBuilder().getDecisionBuilder().setOutcome(Outcome.COMMITTED);
    ShardCommand command = ShardCommand.newBuilder().setOperation(step).build();
    var shards = new ShardOperations(router, CALL_TIMEOUT);
    var _ =
        cancellation.awaitAll(
            streamShards().map(shard -> shards.appendCommand(shard, command)).toList());
  }

  private Stream<Integer> streamShards() {
    return IntStream.range(0, controller.getShardMap().getShardCount()).boxed();
  }

  private static List<Long> listTableIds(Catalog catalog) {
    return catalog.state().getTablesMap().values().stream()
        .map(table -> table.getTable().getTableId())
        .sorted()
        .toList();
  }
}
