package dev.fdrepair.server.raft.log;

import dev.fdrepair.core.memory.MemoryAccount;
import dev.fdrepair.core.memory.MemoryBudget;
import dev.fdrepair.core.memory.MemoryPool;
import io.microraft.impl.log.RaftLog;

/**
 * Accounts for the entries that a replica has on the heap, of which MicroRaft bounds only the
 * number. An entry is never refused. A snapshot frees it instead. Runs on the group's executor.
 */
public final class LogMemory implements AutoCloseable {
  private static final long MIN_LOG_BYTES = 256 << 10;
  private static final long MAX_LOG_BYTES = 16 << 20;

  /** A node's seven logs and their retained entries then take about half of the pool. */
  private static final int POOL_DIVISOR = 28;

  private final MemoryAccount account;
  private final LogStore log;
  private final long maxLogBytes;

  /** The entries before the snapshot that are kept for lagging followers. */
  private long retainedBytes;

  /** The size of the log file directly after the snapshot, which another would not reduce. */
  private long initialFileBytes;

  public LogMemory(MemoryBudget budget, LogStore log) {
    this.account = budget.openAccount(MemoryPool.REPLICATION);
    this.log = log;
    this.maxLogBytes =
        Math.clamp(
            budget.getLimitBytes(MemoryPool.REPLICATION) / POOL_DIVISOR,
            MIN_LOG_BYTES,
            MAX_LOG_BYTES);
  }

  public void updateReservation() {
    account.forceResizeTo(retainedBytes + log.getWrittenBytes());
  }

  public boolean needsSnapshot() {
    return log.getWrittenBytes() - initialFileBytes > getLimitBytes();
  }

  /** Drops the entries before a new snapshot, except the newest that fit within the limit. */
  public void truncateAfterSnapshot(RaftLog raftLog) {
    long logIndex = raftLog.snapshotIndex();
    long limitBytes = getLimitBytes();
    recordInstalledSnapshot();
    for (;
        logIndex > log.getTruncatedPosition() && raftLog.containsLogEntry(logIndex);
        logIndex--) {
      if (raftLog.getLogEntry(logIndex).getOperation() instanceof Command command) {
        if (retainedBytes + command.payload().size() > limitBytes) {
          break;
        }
        retainedBytes += command.payload().size();
      }
    }
    RaftLogRepair.restoreHead(raftLog, logIndex);
    log.truncateLogEntriesUntil(logIndex);
    updateReservation();
  }

  /** Records a snapshot before which the log has no entries. */
  public void recordInstalledSnapshot() {
    retainedBytes = 0;
    initialFileBytes = log.getWrittenBytes();
  }

  @Override
  public void close() {
    account.close();
  }

  private long getLimitBytes() {
    return account.getAvailableBytes() == 0 ? MIN_LOG_BYTES : maxLogBytes;
  }
}
