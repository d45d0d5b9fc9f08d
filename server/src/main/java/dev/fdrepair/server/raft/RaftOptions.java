package dev.fdrepair.server.raft;

import io.microraft.impl.log.RaftLog;
import java.nio.file.Path;

/**
 * The settings that a node's replicas share.
 *
 * @param directory the parent of the groups' directories
 * @param trustDisk lets a restarted replica rejoin without the reports of unreachable members,
 *     which restores a group that has lost a member for good. It is off by default because an old
 *     copy of a disk can then lose acknowledged writes; see journal/design/stale-disks.md.
 * @param snapshotInterval the number of log entries between two snapshots
 */
public record RaftOptions(int nodeId, Path directory, boolean trustDisk, int snapshotInterval) {

  private static final int DEFAULT_SNAPSHOT_INTERVAL = 20_000;

  public RaftOptions(int nodeId, Path directory, boolean trustDisk) {
    this(nodeId, directory, trustDisk, DEFAULT_SNAPSHOT_INTERVAL);
  }

  /** Returns how many entries MicroRaft keeps before a snapshot, for followers that lag. */
  public int getRetainedEntryCount() {
    return RaftLog.getMaxLogEntryCountToKeepAfterSnapshot(snapshotInterval);
  }
}
