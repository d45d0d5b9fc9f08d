package dev.fdrepair.server.shard.state;

import static java.util.Objects.requireNonNullElse;

import dev.fdrepair.client.table.wire.RowMethods;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.env.Futures;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.storage.file.FileCache;
import dev.fdrepair.storage.file.MappingReclaimer;
import dev.fdrepair.storage.file.ReadScope;
import dev.fdrepair.storage.snapshot.TableSnapshot;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The rows that a replica had directly before a write, for the readers whose cut precedes it. A cut
 * costs nothing until a transaction follows it or, if it is repeatable, any write. It is not
 * replicated, and lasts for a lease. Thread-safe.
 */
public final class RetainedCuts {
  private static final int MAX_CUT_COUNT = 256;

  private final Scheduler scheduler;
  private final MappingReclaimer mappings;
  private final SequencedMap<CutKey, Cut> cuts = new LinkedHashMap<>();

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
  public record Rows(TableSnapshot snapshot, long version, long multiRowWriteCount) {}

  private static final class Cut {
    /** The readers of a repeatable cut. */
    final Set<Long> readerIds = new HashSet<>();

    Scheduler.Timer expiryTimer = () -> {};
    @Nullable Rows rows;

    /** Keeps the files of {@link #rows} mapped. */
    FileCache.Pin pin = () -> {};

    boolean hasOwnPin;

    void close() {
      expiryTimer.cancel();
      pin.close();
      rows = null;
    }
  }

  RetainedCuts(Scheduler scheduler, MappingReclaimer mappings) {
    this.scheduler = scheduler;
    this.mappings = mappings;
  }

  synchronized boolean hasCut(LongUnaryOperator transactionPositions) {
    return cuts.keySet().stream()
        .anyMatch(key ->
            !key.isRepeatable()
                && key.position() == transactionPositions.applyAsLong(key.tableId()));
  }

  synchronized long getWritePosition(long tableId) {
    return writePositionsByTableId.getOrDefault(tableId, restoredPosition);
  }

  /** Returns an upper bound on the version to which the table's latest transaction was applied. */
  synchronized long getTransactionVersion(long tableId) {
    return transactionVersionsByTableId.getOrDefault(tableId, Long.MAX_VALUE);
  }

  /** Starts or extends the lease of a cut. {@code readerId} is 0 unless the cut is repeatable. */
  synchronized void renewCut(CutKey key, long readerId) {
    if (!cuts.containsKey(key) && cuts.size() == MAX_CUT_COUNT) {
      removeCut(
          cuts.entrySet().stream()
              .filter(entry -> !entry.getValue().hasOwnPin)
              .findFirst()
              .orElse(cuts.firstEntry())
              .getKey());
    }
    Cut cut = cuts.computeIfAbsent(key, _ -> new Cut());
    cut.readerIds.add(readerId);
    cut.expiryTimer.cancel();
    cut.expiryTimer = scheduler.schedule(RowMethods.CUT_LEASE_DURATION, () -> removeCut(key));
  }

  /** Removes the table's repeatable cuts that only {@code readerId} needs. */
  synchronized void releaseCuts(long tableId, long readerId) {
    for (Iterator<Map.Entry<CutKey, Cut>> entries = cuts.entrySet().iterator();
        entries.hasNext(); ) {
      Map.Entry<CutKey, Cut> entry = entries.next();
      Cut cut = entry.getValue();
      if (entry.getKey().tableId() == tableId
          && entry.getKey().isRepeatable()
          && cut.readerIds.remove(readerId)
          && cut.readerIds.isEmpty()) {
        cut.close();
        entries.remove();
      }
    }
  }

  /**
   * Replaces the lease on all of the node's files with a pin of those of one cut. That merges the
   * cut's rows, so it is done only for a long read.
   */
  synchronized void pinCut(CutKey key) {
    Cut cut = cuts.get(key);
    Rows rows = cut == null || cut.hasOwnPin ? null : cut.rows;
    if (cut != null && rows != null) {
      cut.hasOwnPin = true;
      MappingReclaimer.Lease lease = mappings.openLease();
      Futures.onCompletion(
          scheduler.startBackgroundTask(
              "pin-cut", () -> ReadScope.readVerified(rows.snapshot()::pinFiles)),
          (pin, failure) -> {
            replacePin(cut, rows, failure == null ? pin : null);
            lease.close();
          });
    }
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
    if (cut != null) {
      cut.pin.close();
      cut.pin = mappings.openLease()::close;
      cut.hasOwnPin = false;
      cut.rows =
          new Rows(
              table.store().openLive(),
              table.store().getVersion(),
              table.multiRowWriteCount().get());
    }
  }

  /**
   * Returns the rows of a cut that a write has followed, or throws ABORTED. VERSION_EXPIRED would
   * tell a reader of changes to give up its cursor.
   */
  synchronized Rows getRows(CutKey key) {
    Cut cut = cuts.get(key);
    if (cut == null || cut.rows == null) {
      throw new FdRepairException(
          ErrorCode.ABORTED,
          "the read must be repeated: a shard has applied a write since it began, and no longer has the earlier rows");
    }
    return cut.rows;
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
  }

  @SuppressWarnings(
      "ReferenceEquality") // A later capture may have equal rows, but has its own pin.
  private synchronized void replacePin(Cut cut, Rows rows, FileCache.@Nullable Pin pin) {
    if (cut.rows == rows) {
      cut.pin.close();
      cut.pin = requireNonNullElse(pin, () -> {});
      cut.rows = pin == null ? null : rows;
    } else if (pin != null) {
      pin.close();
    }
  }

  private synchronized void removeCut(CutKey key) {
    Optional.ofNullable(cuts.remove(key)).ifPresent(Cut::close);
  }
}
