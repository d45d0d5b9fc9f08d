package dev.fdrepair.server.membership;

import dev.fdrepair.client.controller.ControllerClient;
import dev.fdrepair.client.controller.proto.ShardMapChanges;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.env.Disk;
import dev.fdrepair.core.env.Environment;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.server.raft.log.FrameFile;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's durable copy of the shard map. After a restart of the whole cluster, the controller's
 * members need it to find each other if one of them has a new address.
 */
final class ShardMapFile {
  private static final Logger LOGGER = LoggerFactory.getLogger(ShardMapFile.class);
  private static final String FILE_NAME = "shard-map";
  private static final Duration SAVE_INTERVAL = Duration.ofSeconds(1);

  private final Scheduler scheduler;
  private final ControllerClient controller;
  private final FrameFile file;
  private final AddressChecks addressChecks;
  private final Consumer<FdRepairException> replacementListener;
  private final Executor executor;
  private long savedEpoch;

  ShardMapFile(
      Environment environment,
      ControllerClient controller,
      AddressChecks addressChecks,
      Path dataDirectory,
      Consumer<FdRepairException> replacementListener) {
    this.replacementListener = replacementListener;
    this.addressChecks = addressChecks;
    this.scheduler = environment.scheduler();
    this.controller = controller;
    this.file = new FrameFile(environment.disk(), dataDirectory.resolve(FILE_NAME));
    this.executor = scheduler.createSerialExecutor(FILE_NAME);
  }

  /** Returns the changes that are stored in {@code dataDirectory}, or else none. */
  static ShardMapChanges readChanges(Disk disk, Path dataDirectory) {
    return new FrameFile(disk, dataDirectory.resolve(FILE_NAME))
        .readRecoverableMessage(ShardMapChanges.parser())
        .orElse(ShardMapChanges.getDefaultInstance());
  }

  /**
   * Gives the stored map to the controller client, and then saves the client's map periodically.
   * Throws FAILED_PRECONDITION if that map shows that the node has been replaced.
   */
  void start() {
    file.readRecoverableMessage(ShardMapChanges.parser()).ifPresent(controller::updateShardMap);
    addressChecks.checkNotReplaced();
    savedEpoch = controller.getShardMap().getEpoch();
    executor.execute(this::saveIfChanged);
  }

  /** Adopts {@code changes} unless they are outdated, and completes once the map is durable. */
  CompletableFuture<Void> saveChanges(ShardMapChanges changes) {
    controller.updateShardMap(changes);
    return CompletableFuture.runAsync(this::writeChanges, executor);
  }

  private void writeChanges() {
    ShardMapChanges changes = controller.getShardMap().getChanges();
    if (changes.getEpoch() != savedEpoch) {
      file.writeMessage(changes);
      savedEpoch = changes.getEpoch();
    }
  }

  private void saveIfChanged() {
    scheduler.schedule(SAVE_INTERVAL, () -> executor.execute(this::saveIfChanged));
    try {
      writeChanges();
    } catch (UncheckedIOException failure) {
      LOGGER.warn("Cannot save the shard map: {}", failure.getMessage());
    }
    try {
      addressChecks.checkNotReplaced();
    } catch (FdRepairException failure) {
      replacementListener.accept(failure);
    }
  }
}
