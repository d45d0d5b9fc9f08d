package dev.fdrepair.server.raft.fence;

import dev.fdrepair.server.raft.log.EntryIds;
import dev.fdrepair.server.raft.log.LogStore;
import dev.fdrepair.server.raft.proto.EntryId;
import dev.fdrepair.server.raft.proto.LogMetadata;

/**
 * The last run of a replica in this process, such as one that a full disk has stopped. Unlike a new
 * process, the next run can check that its disk is no old copy, and then needs no report.
 *
 * @param metadata what that run last made durable
 * @param flushedLogEnd bounds the entries that it has acknowledged
 * @param guard has approved that run
 */
public record EarlierRun(LogMetadata metadata, EntryId flushedLogEnd, StaleDiskGuard guard) {
  /** Whether {@code reopenedLog} has every vote, entry and fence that the replica is bound by. */
  public boolean isContinuedBy(LogStore reopenedLog) {
    return reopenedLog.getMetadata().getTerm() >= metadata.getTerm()
        && reopenedLog.getMetadata().getFencesList().containsAll(metadata.getFencesList())
        && EntryIds.ORDER.compare(reopenedLog.getLogEnd(), flushedLogEnd) >= 0
        // That run may itself have started from an old copy, and not have caught up.
        && (guard.continuesEarlierRun() || guard.isCompleteLog(reopenedLog.getLogEnd()));
  }
}
