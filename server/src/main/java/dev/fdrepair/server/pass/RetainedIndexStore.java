package dev.fdrepair.server.pass;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.env.Environment;
import dev.fdrepair.core.env.Futures;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.core.env.ScratchDirectory;
import dev.fdrepair.core.memory.MemoryBudget;
import dev.fdrepair.core.memory.MemoryPool;
import dev.fdrepair.server.pass.proto.TableInput;
import dev.fdrepair.server.shard.ShardHost;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * This node's part of each table's retained index. It is soft state: without it, a pass screens all
 * rows. A job borrows an entry, so that nothing releases it meanwhile. Thread-safe.
 */
public final class RetainedIndexStore {
  private static final Duration EXPIRY_CHECK_INTERVAL = Duration.ofSeconds(30);

  /** An index keeps its snapshot's files, so one that no job has found useful is released. */
  private static final Duration MAX_IDLE_TIME = Duration.ofHours(6);

  private final Scheduler scheduler;
  private final MemoryBudget memory;
  private final ShardHost host;
  private final ScratchDirectory scratchDirectory;

  @GuardedBy("this")
  private final Map<Long, StoredEntry> entriesByTable = new TreeMap<>();

  private record StoredEntry(IndexEntry entry, long useNanos) {}

  /** A job's exclusive use of a table's index. It belongs to the job's task. */
  final class Lease {
    private @Nullable StoredEntry stored;

    private Lease(@Nullable StoredEntry stored) {
      this.stored = stored;
    }

    Optional<IndexEntry> findEntry() {
      return Optional.ofNullable(stored).map(StoredEntry::entry);
    }

    /** Postpones the expiry of the entry. */
    void recordUse() {
      stored = stored == null ? null : new StoredEntry(stored.entry, scheduler.getNanoTime());
    }

    void replaceEntry(@Nullable IndexEntry entry) {
      if (stored != null) {
        releaseEntry(stored);
      }
      stored = entry == null ? null : new StoredEntry(entry, scheduler.getNanoTime());
    }
  }

  public RetainedIndexStore(
      Environment environment, ShardHost host, ScratchDirectory scratchDirectory) {
    this.scheduler = environment.scheduler();
    this.memory = environment.memory();
    this.host = host;
    this.scratchDirectory = scratchDirectory;
  }

  /**
   * Calls {@code job} with the index of the table of {@code input}. It releases an index of other
   * rules, and one whose job has read damaged data.
   */
  <R> R borrowIndex(TableInput input, Function<Lease, R> job) {
    long tableId = input.getView().getTableId();
    var lease = new Lease(removeEntry(tableId));
    if (lease
        .findEntry()
        .filter(entry -> entry.rulesText().equals(input.getRulesText()))
        .isEmpty()) {
      lease.replaceEntry(null);
    }
    try {
      return job.apply(lease);
    } catch (RuntimeException | InternalError failure) {
      if (FdRepairException.from(failure).getCode() == ErrorCode.CORRUPT_DATA) {
        lease.replaceEntry(null);
      }
      throw failure;
    } finally {
      if (lease.stored != null) {
        storeEntry(tableId, lease.stored);
      }
    }
  }

  /** Returns empty resources for a new index, which the caller releases unless it stores them. */
  IndexEntry.Resources openResources() {
    return new IndexEntry.Resources(
        memory.openAccount(MemoryPool.JOBS), scratchDirectory.openSpace());
  }

  /** From now on releases the indexes that are idle, or whose table has been dropped. */
  public void scheduleExpiry() {
    scheduler.schedule(
        EXPIRY_CHECK_INTERVAL,
        () -> {
          for (long tableId : listTableIds()) {
            Futures.onCompletion(
                host.estimateShardRowCount(tableId),
                (rowCount, failure) -> expireEntry(tableId, failure == null && rowCount == 0));
          }
          scheduleExpiry();
        });
  }

  private synchronized List<Long> listTableIds() {
    return List.copyOf(entriesByTable.keySet());
  }

  private synchronized void expireEntry(long tableId, boolean isTableGone) {
    StoredEntry stored = entriesByTable.get(tableId);
    if (stored != null
        && (isTableGone || scheduler.getNanoTime() - stored.useNanos > MAX_IDLE_TIME.toNanos())) {
      entriesByTable.remove(tableId);
      releaseEntry(stored);
    }
  }

  private synchronized @Nullable StoredEntry removeEntry(long tableId) {
    return entriesByTable.remove(tableId);
  }

  private synchronized void storeEntry(long tableId, StoredEntry stored) {
    StoredEntry replaced = entriesByTable.put(tableId, stored);
    if (replaced != null) {
      releaseEntry(replaced);
    }
  }

  private void releaseEntry(StoredEntry stored) {
    scheduler.startDetachedTask("free-index", stored.entry.resources()::release);
  }
}
