package dev.fdrepair.server.membership;

import dev.fdrepair.client.controller.ControllerClient;
import dev.fdrepair.client.controller.Timelines;
import dev.fdrepair.client.controller.proto.ShardMapChanges;
import dev.fdrepair.core.env.Disk;
import dev.fdrepair.core.env.Environment;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.server.raft.log.FrameFile;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's durable copy of the shard map. After a restart of the whole cluster, the controller's
 * members need it to find each other if one of them has a new address.
 *
 * <p>Its timelines are the history of the data directory, so only a successor replaces it.
 * Thread-safe.
 */
final class ShardMapFile {

  private static final Logger LOGGER = LoggerFactory.getLogger(ShardMapFile.class);
  private static final String FILE_NAME = "shard-map";
  private static final Duration SAVE_INTERVAL = Duration.ofSeconds(1);

  private final Scheduler scheduler;
  private final ControllerClient controller;
  private final FrameFile file;
  private final TimelineMarkers markers;
  private final Executor executor;
  private volatile ShardMapChanges savedChanges;
  private volatile boolean isAbandoned;

  /** Gives the stored map to {@code controller}, and writes nothing. */
  ShardMapFile(Environment environment, ControllerClient controller, Path dataDirectory) {
    this.scheduler = environment.scheduler();
    this.controller = controller;
    this.file = new FrameFile(environment.disk(), dataDirectory.resolve(FILE_NAME));
    this.markers = new TimelineMarkers(environment.disk(), dataDirectory);
    this.executor = scheduler.createSerialExecutor(FILE_NAME);
    Optional<ShardMapChanges> stored = file.readRecoverableMessage(ShardMapChanges.parser());
    stored.ifPresent(controller::updateShardMap);
    this.savedChanges = markers.checkHistory(stored);
  }

  /** Returns the changes that are stored in {@code dataDirectory}, or else none. */
  static ShardMapChanges readChanges(Disk disk, Path dataDirectory) {
    return new FrameFile(disk, dataDirectory.resolve(FILE_NAME))
        .readRecoverableMessage(ShardMapChanges.parser())
        .orElse(ShardMapChanges.getDefaultInstance());
  }

  /**
   * Saves the controller client's map periodically, and runs {@code listener} after each attempt.
   */
  void startSaving(Runnable listener) {
    executor.execute(() -> {
      scheduler.schedule(SAVE_INTERVAL, () -> startSaving(listener));
      try {
        writeChanges();
      } catch (UncheckedIOException failure) {
        LOGGER.warn("Cannot save the shard map: {}", failure.getMessage());
      }
      listener.run();
    });
  }

  /** Returns the map that is on the disk. */
  ShardMapChanges getSavedChanges() {
    return savedChanges;
  }

  /** Returns the latest known map that includes the history of the data directory. */
  ShardMapChanges getHistory() {
    ShardMapChanges saved = savedChanges;
    ShardMapChanges current = controller.getShardMap().getChanges();
    return !isAbandoned && Timelines.includesHistory(current, saved) ? current : saved;
  }

  /**
   * Records whether {@code leaderMap}, which was read after {@code history}, lacks that history.
   */
  void compareWithLeader(ShardMapChanges history, ShardMapChanges leaderMap) {
    if (!Timelines.includesHistory(leaderMap, history)) {
      isAbandoned = true;
    }
  }

  boolean isAbandoned() {
    return isAbandoned;
  }

  /** Adopts {@code changes} unless they are outdated, and completes once the map is durable. */
  CompletableFuture<Void> saveChanges(ShardMapChanges changes) {
    controller.updateShardMap(changes);
    return CompletableFuture.runAsync(this::writeChanges, executor);
  }

  private void writeChanges() {
    ShardMapChanges changes = getHistory();
    if (changes.getEpoch() > savedChanges.getEpoch()) {
      file.writeMessage(changes);
      savedChanges = changes;
    }
    markers.updateMarker(savedChanges);
  }
}
