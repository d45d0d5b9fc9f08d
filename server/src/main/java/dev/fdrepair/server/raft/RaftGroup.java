package dev.fdrepair.server.raft;

import com.google.protobuf.ByteString;
import dev.fdrepair.server.files.ReplicatedFiles;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The local replica of a Raft group. All methods are thread-safe and none blocks.
 *
 * <p>Futures complete on {@link #getExecutor()}. They fail with the error code {@code NOT_LEADER}
 * or {@code OVERLOADED} if nothing was appended, and with {@code OUTCOME_UNKNOWN} if the command
 * may still commit. A leader without a majority steps down, so no future stays incomplete.
 *
 * @param <R> the result type of the group's {@link StateMachine}
 */
public interface RaftGroup<R> {
  /** The largest command. Larger data travels in files. */
  int MAX_COMMAND_BYTES = 4 << 20;

  GroupId getId();

  /** Returns the serial executor that owns the state machine. */
  Executor getExecutor();

  /** Returns the group's directory of immutable files. */
  ReplicatedFiles getFiles();

  GroupStatus getStatus();

  /** Whether the executor has been blocked for so long that {@link #getStatus} may be outdated. */
  boolean isStalled();

  /**
   * On the leader, returns the free space that a majority of the voters has, counting only those
   * that respond. It is empty unless their disks are nearly full.
   */
  OptionalLong findMajorityFreeBytes();

  /**
   * Postpones the deletion of a replica that moves away until the result is run, so that a job can
   * still write its files and have the leader fetch them.
   */
  Runnable retainDirectory();

  /** Proposes a command that names no files. */
  default CompletableFuture<R> propose(ByteString command) {
    return propose(command, List.of());
  }

  /**
   * Appends a command to the log, and completes with its result once a majority has fsynced it and
   * the local replica has applied it. Commands without files are appended in call order.
   *
   * @param files fsynced local files that the command needs. They are first replicated to a
   *     majority, and no replica accepts the command before it has them.
   */
  CompletableFuture<R> propose(ByteString command, List<String> files);

  /**
   * Calls {@code reader} on the executor, once the local state machine includes every command that
   * was acknowledged before this call. Succeeds only on the leader. Concurrent calls share one
   * round trip.
   */
  <T> CompletableFuture<T> readLinearizably(Supplier<T> reader);

  /**
   * Like {@link #readLinearizably(Supplier)}, but first calls {@code concurrentReader} on the
   * network thread that confirms the leadership, where no fsync delays it. Unless a command was
   * applied meanwhile, its result completes the future there.
   *
   * @param concurrentReader has no effects, never throws, and returns null to leave the read to
   *     {@code reader}
   */
  <T> CompletableFuture<T> readLinearizably(
      Supplier<@Nullable T> concurrentReader, Supplier<T> reader);

  /**
   * On the leader, sends the log and the commit index to all followers now. They otherwise lag by
   * up to two heartbeats.
   */
  void updateFollowers();

  /**
   * On the leader, waits until all voters and placed replicas have the committed log. Yields the
   * nodes of those that lack it after {@code timeout}.
   */
  CompletableFuture<List<Integer>> awaitAllReplicas(Duration timeout);

  /**
   * Stops the replica because a file failed its checksum. The replica fetches the file again, or
   * the leader's whole state if no other replica has that file, and restarts.
   */
  void reportCorruptFile(String name);

  /** Verifies the files that the log names in the background, and reports the first corrupt one. */
  void startFileVerification();
}
