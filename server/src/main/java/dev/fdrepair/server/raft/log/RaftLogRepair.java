package dev.fdrepair.server.raft.log;

import io.microraft.impl.log.RaftLog;
import java.lang.reflect.Method;

/**
 * Corrects a defect of MicroRaft 0.9. After a snapshot it moves its log's head to a fixed distance
 * before the snapshot, even if that is backwards, as it is when two snapshots are close together.
 * The log then claims entries that it has dropped, and a leader fails on every attempt to send
 * them.
 */
public final class RaftLogRepair {
  private RaftLogRepair() {}

  /** Moves the head of {@code log} to the entry after {@code truncatedPosition}. */
  public static void restoreHead(RaftLog log, long truncatedPosition) {
    try {
      Method truncation = RaftLog.class.getDeclaredMethod("truncateLogEntriesUntil", long.class);
      truncation.setAccessible(true);
      truncation.invoke(log, truncatedPosition);
    } catch (ReflectiveOperationException failure) {
      throw new LinkageError("expected the RaftLog class of MicroRaft 0.9", failure);
    }
  }
}
