package dev.fdrepair.server.operation;

import dev.fdrepair.client.controller.proto.Retention;
import dev.fdrepair.client.controller.proto.TableDescriptor;
import dev.fdrepair.server.controller.Catalog;
import dev.fdrepair.server.controller.Controller;
import dev.fdrepair.server.controller.Leadership;
import dev.fdrepair.server.controller.proto.TableRecord;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Tells the shards what they may release when that changes between operations, because a pin has
 * expired or an operator has deleted passes or changed the rules or indexes. Every decision carries
 * the retention as well.
 */
public final class RetentionPublisher {
  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(5);

  private final Controller controller;
  private final Participants participants;

  public RetentionPublisher(Controller controller, Participants participants) {
    this.controller = controller;
    this.participants = participants;
  }

  /** The leader task. */
  public void publishChanges(Leadership leadership) {
    Map<Long, Retention> published = new HashMap<>();
    long releasedBackupPosition = 0;
    Catalog catalog = controller.getLocalCatalog();
    while (true) {
      List<TableDescriptor> definitions = listDefinitions(catalog);
      catalog =
          leadership
              .getCancellation()
              .await(
                  controller.awaitCatalog(
                      changed -> !listDefinitions(changed).equals(definitions), CHECK_INTERVAL));
      Map<Long, Retention> current = new HashMap<>();
      for (TableRecord table : catalog.listTables()) {
        long tableId = table.getTable().getTableId();
        Retention retention = leadership.getVersionPins().computeRetention(catalog, table);
        Retention content = retention.toBuilder().clearSequence().build();
        if (!Objects.equals(content, published.get(tableId))) {
          controller.confirmLeadership(leadership);
          participants.retainAll(table.getTable(), retention, leadership.getCancellation());
        }
        current.put(tableId, content);
      }
      published = current;
      long backupPosition = catalog.state().getBackup().getFinishedPosition();
      if (backupPosition != releasedBackupPosition) {
        releaseBackupCuts(backupPosition, leadership);
        releasedBackupPosition = backupPosition;
      }
    }
  }

  /** The command names no table, because a shard may have only the cuts of dropped ones. */
  private void releaseBackupCuts(long finishedPosition, Leadership leadership) {
    participants.retainAll(
        TableDescriptor.newBuilder()
            .setShardCount(controller.getShardMap().getShardCount())
            .build(),
        Retention.newBuilder().setOldestBackupOperationId(finishedPosition).build(),
        leadership.getCancellation());
  }

  /** Returns what changes when the indexed columns do. */
  private static List<TableDescriptor> listDefinitions(Catalog catalog) {
    return catalog.listTables().stream()
        .map(table -> table.getTable().toBuilder().clearVersion().build())
        .toList();
  }
}
