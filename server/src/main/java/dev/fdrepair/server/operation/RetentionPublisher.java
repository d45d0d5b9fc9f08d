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
    }
  }

  /** Returns what changes when the indexed columns do. */
  private static List<TableDescriptor> listDefinitions(Catalog catalog) {
    return catalog.listTables().stream()
        .map(table -> table.getTable().toBuilder().clearVersion().build())
        .toList();
  }
}
