package dev.fdrepair.bench.job;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Records the live writes, and decides whether a row's final write id is possible. Thread-safe. */
final class WriteHistory {
  private static final long UNACKNOWLEDGED = Long.MAX_VALUE;

  private final long firstWriteId;
  private final List<Write> writes = new ArrayList<>();
  private final Map<Long, Long> lastAcknowledgedIdByRow = new HashMap<>();

  /** {@code successorId} is the first write that was sent after this one's acknowledgement. */
  private record Write(long rowId, long successorId) {}

  /** {@code firstWriteId} must exceed the ids that earlier runs have stored in the table. */
  WriteHistory(long firstWriteId) {
    this.firstWriteId = firstWriteId;
  }

  /** Returns the id of a write that is about to be sent. */
  synchronized long beginWrite(long rowId) {
    writes.add(new Write(rowId, UNACKNOWLEDGED));
    return getNextWriteId() - 1;
  }

  synchronized void acknowledgeWrite(long rowId, long writeId) {
    writes.set((int) (writeId - firstWriteId), new Write(rowId, getNextWriteId()));
    lastAcknowledgedIdByRow.merge(rowId, writeId, Math::max);
  }

  /** Returns the rows that have an acknowledged write. */
  synchronized List<Long> getWrittenRowIds() {
    return List.copyOf(lastAcknowledgedIdByRow.keySet());
  }

  /** Whether {@code writeId} wrote this row, and no acknowledged write began after it ended. */
  synchronized boolean isPossibleFinalWrite(long rowId, long writeId) {
    if (writeId < firstWriteId || writeId >= getNextWriteId()) {
      return false;
    }
    Write write = writes.get((int) (writeId - firstWriteId));
    return write.rowId() == rowId
        && lastAcknowledgedIdByRow.getOrDefault(rowId, writeId) < write.successorId();
  }

  private long getNextWriteId() {
    return firstWriteId + writes.size();
  }
}
