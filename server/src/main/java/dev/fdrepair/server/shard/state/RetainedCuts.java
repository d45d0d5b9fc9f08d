package dev.fdrepair.server.shard.state;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.fdrepair.client.table.wire.RowMethods;
import dev.fdrepair.core.env.Futures;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.core.memory.MemoryBudget;
import dev.fdrepair.storage.TableStore;
import dev.fdrepair.storage.file.FileCache;
import dev.fdrepair.storage.file.MappingReclaimer;
import dev.fdrepair.storage.file.ReadScope;
import dev.fdrepair.storage.snapshot.TableSnapshot;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The rows that a replica had directly before a write, for the readers whose cut precedes it. A cut
 * costs nothing until a transaction follows it or, if it is repeatable, any write. It is not
 * replicated, and lasts until its readers have released it or their leases have ended.
 *
 * <p>A cut first shares the table's memtables. If it lasts, or if those take too much heap, it
 * merges them into native memory or temporary files. Thread-safe.
 */
final class RetainedCuts {
  /** The id of the readers that release nothing, and of a follower's unknown readers. */
  static final long ANONYMOUS_READER_ID = 0;

  /** Beyond this, the anonymous lease that was renewed first ends. */
  private static final int MAX_ANONYMOUS_CUT_COUNT = 256;

  /** Beyond this, other readers get no further cut. */
  private static final int MAX_CUT_COUNT = MAX_ANONYMOUS_CUT_COUNT + 1_024;

  private final Scheduler scheduler;
  private final MappingReclaimer mappings;
  private final CutMemory memory;
  private final Map<CutKey, Cut> cuts = new LinkedHashMap<>();

  /** The cuts of each reader, from the least to the most recently renewed. */
  private final SetMultimap<Long, CutKey> keysByReaderId = LinkedHashMultimap.create();

  private final Map<Long, Long> writePositionsByTableId = new HashMap<>();

  /** The table version to which the latest transaction was applied. */
  private final Map<Long, Long> transactionVersionsByTableId = new HashMap<>();

  /** The two maps know nothing of the commands up to this position. */
  private long restoredPosition;

  /**
   * {@code position} is that of the table's latest write if {@code isRepeatable}, and otherwise
   * that of its latest transaction.
   */
  record CutKey(long tableId, long position, boolean isRepeatable) {}

  /** See {@link ShardTable#multiRowWriteCount}. */
  record Rows(TableSnapshot snapshot, long version, long multiRowWriteCount) {}

  private static final class Cut {
    final Map<Long, Scheduler.Timer> expiryTimersByReaderId = new HashMap<>();

    @Nullable Rows rows;

    /** Keeps the files of {@link #rows} mapped. */
    FileCache.Pin pin = () -> {};

    boolean hasOwnPin;

    Runnable memoryRelease = () -> {};

    void replaceRows(Rows newRows, FileCache.Pin newPin, Runnable newMemoryRelease) {
      removeRows();
      rows = newRows;
      pin = newPin;
      memoryRelease = newMemoryRelease;
    }

    void removeRows() {
      pin.close();
      memoryRelease.run();
      memoryRelease = () -> {};
      rows = null;
    }

    void close() {
      expiryTimersByReaderId.values().forEach(Scheduler.Timer::cancel);
      removeRows();
    }
  }

  private record PinnedRows(Rows rows, FileCache.Pin pin) {}

  RetainedCuts(Scheduler scheduler, MappingReclaimer mappings, MemoryBudget budget) {
    this.scheduler = scheduler;
    this.mappings = mappings;
    this.memory = new CutMemory(budget);
  }

  synchronized boolean hasCut(CutKey key) {
    return cuts.containsKey(key);
  }

  synchronized long getWritePosition(long tableId) {
    return writePositionsByTableId.getOrDefault(tableId, restoredPosition);
  }

  /** Returns an upper bound on the version to which the table's latest transaction was applied. */
  synchronized long getTransactionVersion(long tableId) {
    return transactionVersionsByTableId.getOrDefault(tableId, Long.MAX_VALUE);
  }

  /** Starts or extends a reader's lease of a cut. Returns false if there are too many cuts. */
  @CanIgnoreReturnValue
  synchronized boolean renewCut(CutKey key, long readerId) {
    if (readerId != ANONYMOUS_READER_ID
        && !cuts.containsKey(key)
        && (cuts.size() >= MAX_CUT_COUNT || memory.isExhausted())) {
      return false;
    }
    Scheduler.Timer previousTimer =
        cuts.computeIfAbsent(key, _ -> new Cut())
            .expiryTimersByReaderId
            .put(
                readerId,
                scheduler.schedule(RowMethods.CUT_LEASE_DURATION, () -> releaseCut(key, readerId)));
    Set<CutKey> keys = keysByReaderId.get(readerId);
    if (previousTimer != null) {
      previousTimer.cancel();
      keys.remove(key);
    }
    keys.add(key);
    if (keys.size() > MAX_ANONYMOUS_CUT_COUNT) {
      releaseCut(keys.iterator().next(), readerId);
    }
    return true;
  }

  /** Ends the leases of {@code readerId}, unless that is anonymous. */
  synchronized void releaseCuts(long readerId) {
    if (readerId != ANONYMOUS_READER_ID) {
      List.copyOf(keysByReaderId.get(readerId)).forEach(key -> releaseCut(key, readerId));
    }
  }

  /**
   * Replaces the lease on all of the node's files with a pin of those of one cut. That merges the
   * cut's rows, so it is done only for a long read.
   */
  synchronized void pinCut(CutKey key) {
    Optional.ofNullable(cuts.get(key)).ifPresent(this::mergeCut);
  }

  private void mergeCut(Cut cut) {
    Rows rows = cut.rows;
    if (rows != null && !cut.hasOwnPin) {
      cut.hasOwnPin = true;
      MappingReclaimer.Lease lease = mappings.openLease();
      Futures.onCompletion(
          scheduler.startBackgroundTask("pin-cut", () -> pinRows(rows)),
          (pinned, failure) -> {
            finishMerge(cut, rows, failure == null ? pinned : null);
            lease.close();
          });
    }
  }

  private static PinnedRows pinRows(Rows rows) {
    TableSnapshot merged = ReadScope.readVerified(rows.snapshot()::withoutOverlays);
    return new PinnedRows(
        new Rows(merged, rows.version(), rows.multiRowWriteCount()), merged.pinFiles());
  }

  /**
   * Runs on the shard's Raft executor, before a command that may apply a transaction to {@code
   * table}.
   */
  synchronized void recordTransaction(long tableId, long transactionPosition, ShardTable table) {
    captureRows(new CutKey(tableId, transactionPosition, /* isRepeatable= */ false), table);
    transactionVersionsByTableId.put(tableId, table.store().getVersion());
  }

  /** Runs on the shard's Raft executor, before a command that may change rows of {@code table}. */
  synchronized void recordWrite(long tableId, long position, ShardTable table) {
    captureRows(new CutKey(tableId, getWritePosition(tableId), /* isRepeatable= */ true), table);
    writePositionsByTableId.put(tableId, position);
  }

  private void captureRows(CutKey key, ShardTable table) {
    Cut cut = cuts.get(key);
    if (cut == null) {
      return;
    }
    TableStore store = table.store();
    FileCache.Pin lease = mappings.openLease()::close;
    cut.replaceRows(
        new Rows(store.openLive(), store.getVersion(), table.multiRowWriteCount().get()),
        lease,
        memory.chargeMemtables(key.tableId(), store.getMemtableBytes()));
    cut.hasOwnPin = false;
    if (memory.needsMerge()) {
      List.copyOf(cuts.values()).forEach(this::mergeCut);
    }
  }

  /** Notes that the table's later cuts have other memtables. */
  synchronized void recordCompaction(long tableId) {
    memory.recordCompaction(tableId);
  }

  /** Returns the rows of a cut that a write has followed, if this replica has them. */
  synchronized Optional<Rows> findRows(CutKey key) {
    return Optional.ofNullable(cuts.get(key)).map(cut -> cut.rows);
  }

  /** Forgets all cuts, because the state is replaced by that at {@code position}. */
  synchronized void resetToPosition(long position) {
    removeAllCuts();
    writePositionsByTableId.clear();
    transactionVersionsByTableId.clear();
    restoredPosition = position;
  }

  synchronized void removeAllCuts() {
    cuts.values().forEach(Cut::close);
    cuts.clear();
    keysByReaderId.clear();
  }

  @SuppressWarnings(
      "ReferenceEquality") // A later capture may have equal rows, but has its own pin.
  private synchronized void finishMerge(Cut cut, Rows rows, @Nullable PinnedRows pinned) {
    if (cut.rows != rows) {
      Optional.ofNullable(pinned).ifPresent(unused -> unused.pin().close());
    } else if (pinned == null) {
      cut.removeRows();
    } else {
      cut.replaceRows(
          pinned.rows(),
          pinned.pin(),
          memory.chargeSegments(pinned.rows().snapshot().getSegments()));
    }
  }

  private synchronized void releaseCut(CutKey key, long readerId) {
    if (keysByReaderId.remove(readerId, key)) {
      Cut cut = requireNonNull(cuts.get(key));
      requireNonNull(cut.expiryTimersByReaderId.remove(readerId)).cancel();
      if (cut.expiryTimersByReaderId.isEmpty()) {
        cut.close();
        cuts.remove(key);
      }
    }
  }
}
