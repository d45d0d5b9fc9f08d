package dev.fdrepair.server.raft.instance;

import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.UnreadablePageException;
import dev.fdrepair.server.raft.Checkpoint;
import dev.fdrepair.server.raft.StateMachine;
import dev.fdrepair.server.raft.group.ReplicaParts;
import dev.fdrepair.server.raft.log.Command;
import dev.fdrepair.server.raft.log.EntryCodec;
import dev.fdrepair.server.raft.log.LogFile;
import dev.fdrepair.server.raft.log.LogStore;
import dev.fdrepair.server.raft.proto.Entry;
import dev.fdrepair.server.raft.proto.SealedLog;
import dev.fdrepair.server.raft.proto.Snapshot;
import dev.fdrepair.server.raft.transport.InstanceExecutor;
import java.lang.invoke.VarHandle;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Presents a {@link StateMachine} to MicroRaft. A snapshot needs no I/O from the state machine,
 * because it is the newest checkpoint plus the log files that hold the later commands.
 */
final class StateMachineAdapter<R> implements io.microraft.statemachine.StateMachine {
  private final ReplicaParts<R> parts;
  private final LogStore log;
  private final InstanceExecutor executor;
  private final Runnable termStartListener;

  /** A sequence lock, which is odd while a command is applied. */
  private volatile long applySequence;

  StateMachineAdapter(
      ReplicaParts<R> parts, LogStore log, InstanceExecutor executor, Runnable termStartListener) {
    this.parts = parts;
    this.log = log;
    this.executor = executor;
    this.termStartListener = termStartListener;
  }

  @Override
  public Object runOperation(long position, Object operation) {
    if (executor.isStopped()) {
      // MicroRaft fails the proposal with a returned exception, but logs only a thrown one.
      return createStoppedError();
    }
    if (operation instanceof Command command) {
      return callOrStop(() -> applyCommand(position, command));
    }
    termStartListener.run();
    return operation;
  }

  @Override
  public void takeSnapshot(long position, Consumer<Object> chunkConsumer) {
    chunkConsumer.accept(callOrStop(() -> createSnapshot(position)));
  }

  @Override
  public void installSnapshot(long position, List<Object> chunks) {
    var _ =
        callOrStop(() -> {
          restoreSnapshot((Snapshot) chunks.getFirst());
          publishPacing();
          return true;
        });
  }

  @Override
  public Object getNewTermOperation() {
    return EntryCodec.TERM_START;
  }

  /**
   * Gives the log's snapshot a checkpoint at its own position, if one has become available. The
   * state machine must be at that position. An idle group has no later entry for a new snapshot.
   */
  void refreshCheckpoint() {
    Snapshot current = log.getSnapshot();
    Snapshot refreshed = createSnapshot(current.getPosition());
    if (current.getSealedLogsCount() > 0 && refreshed.getSealedLogsCount() == 0) {
      log.startLogFile(
          refreshed.toBuilder()
              .setPosition(current.getPosition())
              .setTerm(current.getTerm())
              .setMemberList(current.getMemberList())
              .build(),
          log.getEntries());
    }
  }

  /** Returns the result of {@code reader}, or null if it overlaps with a command. Thread-safe. */
  <T> @Nullable T readOptimistically(Supplier<@Nullable T> reader) {
    long startSequence = applySequence;
    T result = startSequence % 2 == 0 ? reader.get() : null;
    // A volatile read alone lets the reader's plain reads be reordered after it.
    VarHandle.acquireFence();
    return applySequence == startSequence ? result : null;
  }

  private R applyCommand(long position, Command command) {
    applySequence = 2 * position - 1;
    // After an unreadable page the state is undefined, so the sequence must stay odd.
    R result =
        UnreadablePageException.checkResult(
            parts.stateMachine().apply(position, command.payload()));
    applySequence = 2 * position;
    publishPacing();
    return result;
  }

  private void publishPacing() {
    parts.pacesRequests().setRelease(parts.stateMachine().pacesRequests());
  }

  private Snapshot createSnapshot(long position) {
    Checkpoint checkpoint = parts.stateMachine().getCheckpoint(position);
    Snapshot previous = log.getSnapshot();
    if (checkpoint.position() < previous.getCheckpointPosition()
        || checkpoint.position() > position) {
      throw new IllegalStateException(
          "expected a checkpoint position from %d to %d, but got %d"
              .formatted(previous.getCheckpointPosition(), position, checkpoint.position()));
    }
    List<SealedLog> sealedLogs = new ArrayList<>(previous.getSealedLogsList());
    sealedLogs.add(log.describeActiveFile(checkpoint.position(), position));
    sealedLogs.removeIf(sealedLog -> sealedLog.getLastPosition() <= checkpoint.position());
    return Snapshot.newBuilder()
        .setCheckpointPosition(checkpoint.position())
        .setCheckpointManifest(checkpoint.manifest())
        .addAllCheckpointFiles(checkpoint.files())
        .addAllSealedLogs(sealedLogs)
        .build();
  }

  private void restoreSnapshot(Snapshot snapshot) {
    long checkpointPosition = snapshot.getCheckpointPosition();
    StateMachine<R> stateMachine = parts.stateMachine();
    stateMachine.restore(
        new Checkpoint(
            checkpointPosition,
            snapshot.getCheckpointManifest(),
            snapshot.getCheckpointFilesList()));
    long position = checkpointPosition;
    for (SealedLog sealedLog : snapshot.getSealedLogsList()) {
      position = replaySealedLog(sealedLog, position);
    }
    if (position != snapshot.getPosition()) {
      throw new FdRepairException(
          ErrorCode.CORRUPT_DATA,
          "expected sealed logs up to position %d, but they end at %d"
              .formatted(snapshot.getPosition(), position));
    }
  }

  /** Applies the consecutive entries after {@code startPosition}, and returns the last position. */
  private long replaySealedLog(SealedLog sealedLog, long startPosition) {
    Path path = parts.files().getDirectory().resolve(sealedLog.getName());
    long position = startPosition;
    for (Entry entry : LogFile.readSealedEntries(parts.context().disk(), path)) {
      if (entry.getPosition() == position + 1 && position < sealedLog.getLastPosition()) {
        position++;
        if (entry.hasCommand()) {
          parts.stateMachine().apply(position, entry.getCommand());
        }
      }
    }
    return position;
  }

  /** After one exception the state is undefined, so the state machine is not called again. */
  private <T> T callOrStop(Supplier<T> call) {
    if (executor.isStopped()) {
      throw createStoppedError();
    }
    try {
      return UnreadablePageException.checkResult(call.get());
    } catch (RuntimeException | Error failure) {
      executor.reportFailure(failure);
      throw failure;
    }
  }

  private static IllegalStateException createStoppedError() {
    return new IllegalStateException("the replica has stopped");
  }
}
