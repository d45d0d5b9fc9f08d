package dev.fdrepair.server.membership;

import dev.fdrepair.client.controller.Timelines;
import dev.fdrepair.client.controller.proto.ShardMapChanges;
import dev.fdrepair.server.controller.Controller;
import dev.fdrepair.server.controller.proto.CatalogCommand;
import dev.fdrepair.server.controller.proto.ShardMapCommand;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;

/** Changes the shard map while this node leads the controller. Thread-safe. */
final class ShardMapWriter {
  private final Controller controller;
  private final long timelineId;
  private CompletableFuture<?> timelineStart = CompletableFuture.allOf();

  ShardMapWriter(Controller controller, RandomGenerator random) {
    this.controller = controller;
    this.timelineId = random.nextLong(1, Long.MAX_VALUE);
  }

  /** Yields the map directly after {@code command}. */
  CompletableFuture<ShardMapChanges> executeCommand(ShardMapCommand.Builder command) {
    return controller
        .executeCommand(
            CatalogCommand.newBuilder().setChangeShardMap(command.setTimelineId(timelineId)))
        .thenApply(catalog -> catalog.state().getShardMap());
  }

  /**
   * Reads the map linearizably, after starting this process's timeline if necessary. No map of an
   * abandoned history is a successor of the result.
   */
  CompletableFuture<ShardMapChanges> readMapOnOwnTimeline() {
    return controller
        .readCatalog()
        .thenApply(catalog -> catalog.state().getShardMap())
        .thenCompose(changes ->
            Timelines.getCurrentId(changes) == timelineId
                ? CompletableFuture.completedFuture(changes)
                : startTimeline());
  }

  /** All nodes of a restarted cluster call this at once, so they share one command. */
  private synchronized CompletableFuture<ShardMapChanges> startTimeline() {
    if (timelineStart.isDone()) {
      timelineStart = executeCommand(ShardMapCommand.newBuilder());
    }
    return timelineStart
        .thenCompose(_ -> controller.readCatalog())
        .thenApply(catalog -> catalog.state().getShardMap());
  }
}
