package dev.fdrepair.server.controller;

import com.google.protobuf.ByteString;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.FormatVersion;
import dev.fdrepair.rpc.Messages;
import dev.fdrepair.server.controller.proto.CatalogCommand;
import dev.fdrepair.server.controller.proto.CatalogState;
import dev.fdrepair.server.raft.Checkpoint;
import dev.fdrepair.server.raft.GroupStatus;
import dev.fdrepair.server.raft.StateMachine;
import java.util.List;
import java.util.OptionalInt;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Applies the controller's Raft log to the catalog. The group's executor owns it. */
final class ControllerStateMachine implements StateMachine<ControllerStateMachine.Result> {
  private static final Logger LOGGER = LoggerFactory.getLogger(ControllerStateMachine.class);
  private static final int MIN_OBSOLETE_BYTES = 1 << 20;

  private final CatalogWatch watch;
  private final Consumer<String> fileVerifier;
  private final Consumer<OptionalInt> leaderTermListener;
  private Catalog catalog = Catalog.EMPTY;
  private int checkpointBytes;

  /** A checkpoint is available at once, so a restart either replays the command or follows it. */
  private long purgePosition;

  /** The catalog directly after a command, and the reason if the command was rejected. */
  record Result(Catalog catalog, @Nullable FdRepairException rejection) {
    Catalog getCatalogOrThrow() {
      if (rejection != null) {
        throw rejection;
      }
      return catalog;
    }
  }

  /** {@code leaderTermListener} receives the term in which the local replica leads, if it does. */
  ControllerStateMachine(
      CatalogWatch watch, Consumer<OptionalInt> leaderTermListener, Consumer<String> fileVerifier) {
    this.fileVerifier = fileVerifier;
    this.watch = watch;
    this.leaderTermListener = leaderTermListener;
  }

  @Override
  public Result apply(long position, ByteString bytes) {
    CatalogCommand command = Messages.parseMessage(CatalogCommand.parser(), bytes);
    FormatVersion.CATALOG.checkReadable(command.getFormatVersion(), "a controller log entry");
    try {
      catalog = catalog.applyCommand(position, command);
      if (command.hasRedactPasses() || command.getDecide().hasRedaction()) {
        purgePosition = position;
      }
      watch.publishCatalog(catalog);
      return new Result(catalog, null);
    } catch (FdRepairException rejection) {
      return new Result(catalog, rejection);
    } catch (RuntimeException failure) {
      // A transition is a pure function, so it would stop every member at every replay.
      LOGGER.error("The controller command at position {} failed", position, failure);
      return new Result(catalog, FdRepairException.from(failure));
    }
  }

  @Override
  public Checkpoint getCheckpoint(long appliedPosition) {
    checkpointBytes = catalog.state().getSerializedSize();
    return new Checkpoint(
        appliedPosition, catalog.state().toByteString(), catalog.listArchiveFiles());
  }

  @Override
  public boolean hasShrunkSinceCheckpoint() {
    return checkpointBytes > MIN_OBSOLETE_BYTES
        && checkpointBytes - catalog.state().getSerializedSize() > MIN_OBSOLETE_BYTES;
  }

  /** A new leader would have to connect to every node, and to find each operation's state. */
  @Override
  public boolean isBusy() {
    return !catalog.listOpenOperations().isEmpty();
  }

  @Override
  public boolean pacesRequests() {
    return false;
  }

  @Override
  public long getPurgePosition() {
    return purgePosition;
  }

  @Override
  public boolean hasMissedPurge(ByteString manifest) {
    return !manifest.isEmpty()
        && findLatestPurge(parseCatalog(manifest)) > findLatestPurge(catalog);
  }

  private static long findLatestPurge(Catalog source) {
    return source.listTables().stream()
        .mapToLong(table -> table.getTable().getPurgeOperationId())
        .max()
        .orElse(0);
  }

  @Override
  public List<String> getLiveFiles() {
    return catalog.listArchiveFiles();
  }

  @Override
  public void verifyFile(String name) {
    fileVerifier.accept(name);
  }

  @Override
  public void restore(Checkpoint checkpoint) {
    checkpointBytes = checkpoint.manifest().size();
    catalog = checkpoint.manifest().isEmpty() ? Catalog.EMPTY : parseCatalog(checkpoint.manifest());
    leaderTermListener.accept(OptionalInt.empty());
    watch.publishCatalog(catalog);
  }

  @Override
  public void onStatusChange(GroupStatus status) {
    leaderTermListener.accept(
        status.isLeader() ? OptionalInt.of(status.term()) : OptionalInt.empty());
  }

  @Override
  public void close() {
    leaderTermListener.accept(OptionalInt.empty());
  }

  /** The result has a runnable format version, because later commands may add current fields. */
  static Catalog parseCatalog(ByteString manifest) {
    CatalogState state = Messages.parseMessage(CatalogState.parser(), manifest);
    FormatVersion.CATALOG.checkReadable(state.getFormatVersion(), "the controller's checkpoint");
    CatalogState.Builder migrated =
        state.toBuilder()
            .setFormatVersion(Math.max(state.getFormatVersion(), Catalog.FORMAT_VERSION));
    if (state.getFormatVersion() < Catalog.FORMAT_VERSION) {
      state
          .getTablesMap()
          .forEach((name, table) ->
              migrated.putTables(name, new PassHistory(table).releaseOldSnapshots()));
    }
    return new Catalog(migrated.build());
  }
}
