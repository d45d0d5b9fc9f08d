package dev.fdrepair.server.raft.log;

import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.env.Disk;
import dev.fdrepair.server.raft.GroupId;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The replicas of a cluster of one node. No peer can show that an empty one has lost data, so all
 * of them are created before the data directory is claimed, and none afterwards.
 */
public final class OnlyReplicas {
  private OnlyReplicas() {}

  /**
   * Creates the replicas of a new cluster in {@code groupsDirectory}. If {@code isClaimed}, or if a
   * replica has been opened, throws CORRUPT_DATA for a missing one instead.
   */
  public static void prepareDirectories(
      Disk disk, Path groupsDirectory, int shardCount, boolean isClaimed) {
    List<Path> directories =
        IntStream.range(GroupId.CONTROLLER.value(), shardCount)
            .mapToObj(group -> groupsDirectory.resolve(new GroupId(group).toString(), "replica-0"))
            .toList();
    List<Path> unopenedDirectories =
        directories.stream()
            .filter(directory -> disk.listDirectory(directory.resolve("files")).isEmpty())
            .toList();
    for (Path directory : unopenedDirectories) {
      if (disk.exists(directory.resolve("metadata"))) {
        continue;
      }
      if (isClaimed || unopenedDirectories.size() < directories.size()) {
        throw new FdRepairException(
            ErrorCode.CORRUPT_DATA,
            "the replica %s is missing, and a cluster of one node has no other. Put it back, or restore the whole data directory from a backup"
                .formatted(directory));
      }
      disk.createDirectories(directory);
      LogStore.discard(disk, directory, /* startNumber= */ 0);
    }
  }
}
