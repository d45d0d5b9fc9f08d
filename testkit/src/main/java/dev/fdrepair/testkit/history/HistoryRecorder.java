package dev.fdrepair.testkit.history;

import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.env.Scheduler;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;

/** Sends requests through a {@link HistoryClient} and records them. Thread-safe. */
final class HistoryRecorder {
  private final Scheduler scheduler;
  private final HistoryTable table;
  private final HistoryClient client;
  private final long originNanos;
  private final List<Integer> allRows;
  private final Interner<RowState> rowInterner = Interners.newStrongInterner();
  private final Queue<WriteRecord> writes = new ConcurrentLinkedQueue<>();
  private final Queue<ReadRecord> reads = new ConcurrentLinkedQueue<>();
  private final Queue<OperationRecord> operations = new ConcurrentLinkedQueue<>();
  private final Map<ErrorCode, Long> readErrorCounts = new ConcurrentHashMap<>();
  private final AtomicInteger pendingCount = new AtomicInteger();

  HistoryRecorder(Scheduler scheduler, HistoryTable table, HistoryClient client) {
    this.scheduler = scheduler;
    this.table = table;
    this.client = client;
    this.originNanos = scheduler.getNanoTime();
    this.allRows = IntStream.range(0, table.getRowCount()).boxed().toList();
  }

  HistoryTable getTable() {
    return table;
  }

  long getElapsedNanos() {
    return scheduler.getNanoTime() - originNanos;
  }

  Interval endInterval(long startNanos) {
    return new Interval(startNanos, getElapsedNanos());
  }

  boolean hasPendingRequests() {
    return pendingCount.get() > 0;
  }

  /** Yields the record of {@code write}, whatever its outcome. */
  CompletableFuture<WriteRecord> writeRow(RowWrite write) {
    long startNanos = getElapsedNanos();
    pendingCount.incrementAndGet();
    return client
        .writeRow(write)
        .handle((isApplied, failure) -> {
          var record =
              new WriteRecord(
                  endInterval(startNanos),
                  write,
                  failure == null && isApplied,
                  failure == null ? null : FdRepairException.from(failure).getCode());
          writes.add(record);
          pendingCount.decrementAndGet();
          return record;
        });
  }

  /** Reads one row with a point read, or several with one multi-row read. */
  CompletableFuture<List<RowState>> readRows(List<Integer> rows) {
    long startNanos = getElapsedNanos();
    pendingCount.incrementAndGet();
    CompletableFuture<List<RowState>> read =
        rows.size() == 1
            ? client.readRow(rows.getFirst()).thenApply(state -> List.of(rowInterner.intern(state)))
            : client.readRows(rows).thenApply(found -> listStates(rows, found));
    return read.whenComplete((states, failure) -> {
      if (failure == null) {
        reads.add(new ReadRecord(endInterval(startNanos), rows, states));
      } else {
        countReadError(FdRepairException.from(failure));
      }
      pendingCount.decrementAndGet();
    });
  }

  /** Scans the table, and returns whether the scan succeeded. */
  @CanIgnoreReturnValue
  boolean scanRows() {
    long startNanos = getElapsedNanos();
    try {
      Map<Integer, RowState> found = client.scanRows();
      reads.add(new ReadRecord(endInterval(startNanos), allRows, listAllStates(found)));
      return true;
    } catch (FdRepairException failure) {
      countReadError(failure);
      return false;
    }
  }

  /** Returns the result of a scan, indexed by row. */
  List<RowState> listAllStates(Map<Integer, RowState> found) {
    found.keySet().forEach(row -> Objects.checkIndex(row, allRows.size()));
    return listStates(allRows, found);
  }

  void addOperation(OperationRecord operation) {
    operations.add(operation);
  }

  History buildHistory() {
    return new History(
        table,
        List.copyOf(writes),
        List.copyOf(reads),
        List.copyOf(operations),
        new TreeMap<>(readErrorCounts));
  }

  private void countReadError(FdRepairException failure) {
    readErrorCounts.merge(failure.getCode(), 1L, Long::sum);
  }

  private List<RowState> listStates(List<Integer> rows, Map<Integer, RowState> found) {
    return rows.stream()
        .map(row -> rowInterner.intern(found.getOrDefault(row, RowState.ABSENT)))
        .toList();
  }
}
