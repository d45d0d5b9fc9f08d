package dev.fdrepair.server.pass;

import com.google.common.primitives.Longs;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.env.Disk;
import dev.fdrepair.core.env.Environment;
import dev.fdrepair.core.env.Futures;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.core.env.ScratchDirectory;
import dev.fdrepair.server.pass.LocalSnapshots.WorkerInput;
import dev.fdrepair.server.pass.proto.TableInput;
import dev.fdrepair.server.shard.ShardHost;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This node's part of each table's retained index, in the subdirectories {@code TABLE_ID.JOB_ID}.
 * It survives a restart, but is soft state: without it, a pass screens all rows. A job borrows an
 * entry, so that nothing deletes it meanwhile. Thread-safe.
 */
public final class RetainedIndexStore {
  private static final Logger LOGGER = LoggerFactory.getLogger(RetainedIndexStore.class);

  private static final Duration EXPIRY_CHECK_INTERVAL = Duration.ofSeconds(30);

  /** An index keeps its snapshot's files, so one that no job has found useful is deleted. */
  private static final Duration MAX_IDLE_TIME = Duration.ofHours(6);

  /** After a start, a table without rows may only be waiting for its replicas. */
  private static final Duration REPLICA_START_TIMEOUT = Duration.ofMinutes(10);

  private final Environment environment;
  private final Scheduler scheduler;
  private final Disk disk;
  private final ShardHost host;
  private final Path directory;
  private final ScratchDirectory scratchDirectory;

  @GuardedBy("this")
  private final Map<Long, StoredEntry> entriesByTable = new TreeMap<>();

  /** {@code entry} is null until a job opens the directory that an earlier process has left. */
  private record StoredEntry(Path directory, @Nullable IndexEntry entry, long useNanos) {}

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
      if (stored != null) {
        stored = new StoredEntry(stored.directory, stored.entry, scheduler.getNanoTime());
      }
    }

    /** Indexes the rows of {@code local}. The old index stays if that fails. Collective. */
    IndexEntry buildEntry(TableInput input, WorkerInput local) {
      Path entryDirectory =
          directory.resolve(
              input.getView().getTableId() + "." + HexFormat.of().toHexDigits(input.getSeed()));
      IndexEntry entry = IndexEntry.saveRows(environment, entryDirectory, input, local.share());
      var built = new StoredEntry(entryDirectory, entry, scheduler.getNanoTime());
      try {
        entry.buildIndex(local.context(), scratchDirectory.openSpace());
      } catch (RuntimeException | Error failure) {
        releaseEntry(built);
        throw failure;
      }
      deleteEntry();
      stored = built;
      return entry;
    }

    void deleteEntry() {
      if (stored != null) {
        releaseEntry(stored);
        stored = null;
      }
    }

    private void openEntry() {
      if (stored == null || stored.entry != null) {
        return;
      }
      Path entryDirectory = stored.directory;
      try {
        IndexEntry entry = IndexEntry.openEntry(environment, entryDirectory);
        stored = new StoredEntry(entryDirectory, entry, scheduler.getNanoTime());
      } catch (RuntimeException | InternalError failure) {
        LOGGER.warn("The retained index in {} is unusable", entryDirectory, failure);
      }
    }
  }

  /** Takes ownership of {@code directory}, and deletes the indexes that were never saved. */
  public RetainedIndexStore(
      Environment environment, ShardHost host, Path directory, ScratchDirectory scratchDirectory) {
    this.environment = environment;
    this.scheduler = environment.scheduler();
    this.disk = environment.disk();
    this.host = host;
    this.directory = directory;
    this.scratchDirectory = scratchDirectory;
    for (String name : disk.listDirectory(directory)) {
      Path entryDirectory = directory.resolve(name);
      Long tableId = Longs.tryParse(name.split("\\.", 2)[0]);
      if (tableId == null
          || entriesByTable.containsKey(tableId)
          || !IndexEntry.hasIndexFile(disk, entryDirectory)) {
        disk.deleteRecursively(entryDirectory);
      } else {
        entriesByTable.put(tableId, new StoredEntry(entryDirectory, null, scheduler.getNanoTime()));
      }
    }
  }

  /**
   * Calls {@code job} with the index of the table of {@code input}. It deletes an index of other
   * rules or columns, and one whose job has read damaged data.
   */
  <R> R borrowIndex(TableInput input, Function<Lease, R> job) {
    long tableId = input.getView().getTableId();
    var lease = new Lease(removeEntry(tableId));
    try {
      lease.openEntry();
      if (lease.findEntry().filter(entry -> entry.matchesInput(input)).isEmpty()) {
        lease.deleteEntry();
      }
      return job.apply(lease);
    } catch (RuntimeException | InternalError failure) {
      if (FdRepairException.from(failure).getCode() == ErrorCode.CORRUPT_DATA) {
        lease.deleteEntry();
      }
      throw failure;
    } finally {
      if (lease.stored != null) {
        storeEntry(tableId, lease.stored);
      }
    }
  }

  /** From now on deletes the indexes that are idle, or whose table has been dropped. */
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
    if (stored == null) {
      return;
    }
    Duration goneTimeout = stored.entry == null ? REPLICA_START_TIMEOUT : Duration.ZERO;
    Duration timeout = isTableGone ? goneTimeout : MAX_IDLE_TIME;
    if (scheduler.getNanoTime() - stored.useNanos >= timeout.toNanos()) {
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
    IndexEntry entry = stored.entry;
    scheduler.startDetachedTask(
        "free-index",
        entry != null ? entry::deleteIndex : () -> disk.deleteRecursively(stored.directory));
  }
}
