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
import java.util.LinkedHashMap;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The rows that a replica had directly before a transaction, for the readers whose cut precedes it.
 * A cut costs nothing until a transaction follows it. It is not replicated, and lasts for a lease.
 * Thread-safe.
 */
public final class RetainedCuts {
  private static final int MAX_CUT_COUNT = 256;

  private final Scheduler scheduler;
  private final MappingReclaimer mappings;
  private final SequencedMap<CutKey, Cut> cuts = new LinkedHashMap<>();

  private record CutKey(long tableId, long transactionPosition) {}

  /** See {@link ShardTable#multiRowWriteCount}. */
  public record Rows(TableSnapshot snapshot, long version, long multiRowWriteCount) {}

  private static final class Cut {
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
        .anyMatch(
            key -> key.transactionPosition() == transactionPositions.applyAsLong(key.tableId()));
  }

  /** Starts or extends the lease of a cut. */
  synchronized void renewCut(long tableId, long transactionPosition) {
    var key = new CutKey(tableId, transactionPosition);
    if (!cuts.containsKey(key) && cuts.size() == MAX_CUT_COUNT) {
      removeCut(
          cuts.entrySet().stream()
              .filter(entry -> !entry.getValue().hasOwnPin)
              .findFirst()
              .orElse(cuts.firstEntry())
              .getKey());
    }
    Cut cut = cuts.computeIfAbsent(key, _ -> new Cut());
    cut.expiryTimer.cancel();
    cut.expiryTimer = scheduler.schedule(RowMethods.CUT_LEASE_DURATION, () -> removeCut(key));
  }

  /**
   * Replaces the lease on all of the node's files with a pin of those of one cut. That merges the
   * cut's rows, so it is done only for a long read.
   */
  synchronized void pinCut(long tableId, long transactionPosition) {
    Cut cut = cuts.get(new CutKey(tableId, transactionPosition));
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
  synchronized void captureRows(long tableId, long transactionPosition, ShardTable table) {
    Cut cut = cuts.get(new CutKey(tableId, transactionPosition));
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
   * Returns the rows of a cut that a transaction has followed, or throws ABORTED. VERSION_EXPIRED
   * would tell a reader of changes to give up its cursor.
   */
  synchronized Rows getRows(long tableId, long transactionPosition) {
    Cut cut = cuts.get(new CutKey(tableId, transactionPosition));
    if (cut == null || cut.rows == null) {
      throw new FdRepairException(
          ErrorCode.ABORTED,
          "the read must be repeated: a shard has applied a transaction since it began, and no longer has the earlier rows");
    }
    return cut.rows;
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
