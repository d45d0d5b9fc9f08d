package dev.fdrepair.server.files;

import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * A Raft group's flat directory of immutable files. All methods are thread-safe.
 *
 * <p>A name identifies the same bytes on every node for ever, so a file that one replica writes by
 * itself needs a name from {@link #createName}. The writer fsyncs the file and the directory before
 * it names the file in a command or a checkpoint.
 *
 * <p>Only the garbage collector deletes files. It keeps those that the log, the Raft snapshot or
 * the state machine references, and gives a new file an hour to become referenced.
 */
public interface ReplicatedFiles {
  /** The transfer of a file with this extension counts as pass traffic. */
  String PATCH_EXTENSION = "patch";

  Path getDirectory();

  /** Returns a name that is unique in the cluster and ends with {@code "." + extension}. */
  String createName(String extension);

  /**
   * Starts to copy local files to all other replicas, and completes once a majority of the group
   * has fsynced them. Proposing a command does this too; calling it earlier overlaps the transfer
   * with other work.
   */
  CompletableFuture<Void> replicate(List<String> names);

  /** Downloads each missing file from the first of {@code sourceNodes} that can deliver it. */
  CompletableFuture<Void> fetchFiles(Collection<String> names, List<Integer> sourceNodes);

  /** Like {@link #fetchFiles(Collection, List)}, from the replicas of {@code sourceGroup}. */
  CompletableFuture<Void> fetchFiles(
      Collection<String> names, int sourceGroup, List<Integer> sourceNodes);

  /** Whether all of {@code names} are durable in the local directory. */
  boolean hasFiles(Collection<String> names);

  /** Durably renames an fsynced file. After a failure it may have neither name until a restart. */
  void renameFile(String oldName, String newName);

  /** Gives local files another hour to become referenced. */
  void extendLeases(List<String> names);

  /** Lets all replicas delete these files as soon as nothing references them. */
  void release(List<String> names);
}
