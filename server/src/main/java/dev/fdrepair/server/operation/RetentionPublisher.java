package dev.fdrepair.server.operation;

import dev.fdrepair.client.controller.proto.Retention;
import dev.fdrepair.server.controller.Catalog;
import dev.fdrepair.server.controller.Controller;
import dev.fdrepair.server.controller.Leadership;
import dev.fdrepair.server.controller.proto.TableRecord;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/**
 * Tells the shards what they may release when that changes between operations, because a pin has
 * expired or an operator has deleted passes. Every decision carries the retention as well.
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
    while (true) {
      leadership.getCancellation().sleep(CHECK_INTERVAL);
      Catalog catalog = controller.getLocalCatalog();
      Map<Long, Retention> current = new HashMap<>();
      for (TableRecord table : catalog.listTables()) {
        long tableId = table.getTable().getTableId();
        Retention retention = leadership.getVersionPins().computeRetention(catalog, table);
        Retention content = retention.toBuilder().clearSequence().build();
        if (!Objects.equals(content, published.get(tableId))) {
          participants.retainAll(tableId, retention, leadership.getCancellation());
        }
        current.put(tableId, content);
      }
      published = current;
    }
  }
}
