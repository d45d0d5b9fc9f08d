package dev.fdrepair.server.controller;

import com.google.protobuf.ByteString;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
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

/** Applies the controller's Raft log to the catalog. The group's executor owns it. */
final class ControllerStateMachine implements StateMachine<ControllerStateMachine.Result> {
  private final CatalogWatch watch;
  private final Consumer<String> fileVerifier;
  private final Consumer<OptionalInt> leaderTermListener;
  private Catalog catalog = Catalog.EMPTY;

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
    checkFormatVersion(command.getFormatVersion());
    try {
      catalog = catalog.applyCommand(position, command);
      watch.publishCatalog(catalog);
      return new Result(catalog, null);
    } catch (FdRepairException rejection) {
      return new Result(catalog, rejection);
    }
  }

  @Override
  public Checkpoint getCheckpoint(long appliedPosition) {
    return new Checkpoint(
        appliedPosition, catalog.state().toByteString(), catalog.listArchiveFiles());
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
    catalog =
        checkpoint.manifest().isEmpty()
            ? Catalog.EMPTY
            : new Catalog(Messages.parseMessage(CatalogState.parser(), checkpoint.manifest()));
    checkFormatVersion(catalog.state().getFormatVersion());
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

  private static void checkFormatVersion(int version) {
    if (version != Catalog.FORMAT_VERSION) {
      throw new FdRepairException(
          ErrorCode.UNSUPPORTED,
          "the controller's data has format version %d, but this release reads version %d"
              .formatted(version, Catalog.FORMAT_VERSION));
    }
  }
}
