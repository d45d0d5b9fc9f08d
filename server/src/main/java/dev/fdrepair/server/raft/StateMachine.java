package dev.fdrepair.server.raft;

import com.google.protobuf.ByteString;
import java.util.Collection;
import java.util.List;

/**
 * The deterministic state that a Raft group replicates.
 *
 * <p>Every method but {@link #verifyFile} runs on {@link RaftGroup#getExecutor()} and must return
 * within milliseconds, because that executor also sends the group's heartbeats. An exception stops
 * the replica, which later restarts with {@link #restore}; a rejected command is therefore a
 * result, not an exception.
 *
 * @param <R> the result of a command, which is handed to the local proposer and never serialized
 */
public interface StateMachine<R> {
  /** Creates the state machine of a replica when the local node starts to host it. */
  @FunctionalInterface
  interface Factory<R> {
    StateMachine<R> create(RaftGroup<R> group);
  }

  /**
   * Applies a committed command. Positions increase, with gaps, and are the same on all replicas.
   * The files that were proposed with the command are in the local file directory.
   */
  R apply(long position, ByteString command);

  /**
   * Returns the newest checkpoint that is available without slow I/O. It may be older than {@code
   * appliedPosition}, even {@link Checkpoint#EMPTY}: the group keeps the later commands and their
   * files, and applies them again after {@link #restore}. Its position never decreases, except
   * through {@link #restore}.
   */
  Checkpoint getCheckpoint(long appliedPosition);

  /**
   * Replaces the whole state. Called before the first command, and again whenever the replica
   * restarts or installs another replica's checkpoint. The checkpoint may be {@link
   * Checkpoint#EMPTY} or older than the current state. Its files are in the local file directory.
   */
  void restore(Checkpoint checkpoint);

  /** Whether a new checkpoint's manifest would be much smaller than the last one. */
  default boolean hasShrunkSinceCheckpoint() {
    return false;
  }

  /**
   * Returns a position before which commands and checkpoints may have purged values, or 0. The
   * group removes those from its disk.
   */
  default long getPurgePosition() {
    return 0;
  }

  /** Whether {@code manifest}, of another replica's checkpoint, has a purge that this one lacks. */
  default boolean hasMissedPurge(ByteString manifest) {
    return false;
  }

  /** Returns the files that the current state or an open reader needs; they are not deleted. */
  default Collection<String> getLiveFiles() {
    return List.of();
  }

  /** Returns the files of the checkpoints that {@link #getCheckpoint} may yet return. */
  default Collection<String> getCheckpointFiles() {
    return List.of();
  }

  /**
   * Verifies the checksums of a file before it is sent to another replica, and throws CORRUPT_DATA
   * if they do not match. Runs in a background task, concurrently with the other methods.
   */
  default void verifyFile(String name) {}

  /**
   * Whether the leader's node has long, CPU-bound work for this state, such as a pass. A busy group
   * keeps its leader.
   */
  default boolean isBusy() {
    return false;
  }

  /** Whether to save CPU by handling requests in larger batches, which delays each by some ms. */
  default boolean pacesRequests() {
    return isBusy();
  }

  /** Called after the replica's state, the term, the leader or the member list has changed. */
  default void onStatusChange(GroupStatus status) {}

  /** Called last, when the node shuts down or the replica has moved to another node. */
  default void close() {}
}
