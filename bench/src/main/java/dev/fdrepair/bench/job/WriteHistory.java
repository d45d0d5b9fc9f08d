package dev.fdrepair.bench.job;

import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.List;

/**
 * Records the live writes, and decides whether a row's final write id is possible. It keeps no
 * object per write, because collector pauses of the client would count as request latency.
 * Thread-safe.
 */
final class WriteHistory {
  private static final long UNACKNOWLEDGED = Long.MAX_VALUE;

  private final long firstWriteId;
  private final LongList rowIds = new LongArrayList();

  /** For each write, the id of the first write that was sent after its acknowledgement. */
  private final LongList successorIds = new LongArrayList();

  private final Long2LongMap lastAcknowledgedIdByRow = new Long2LongOpenHashMap();

  /** {@code firstWriteId} must exceed the ids that earlier runs have stored in the table. */
  WriteHistory(long firstWriteId) {
    this.firstWriteId = firstWriteId;
  }

  /** Returns the id of a write that is about to be sent. */
  synchronized long beginWrite(long rowId) {
    rowIds.add(rowId);
    successorIds.add(UNACKNOWLEDGED);
    return getNextWriteId() - 1;
  }

  synchronized void acknowledgeWrite(long rowId, long writeId) {
    successorIds.set((int) (writeId - firstWriteId), getNextWriteId());
    lastAcknowledgedIdByRow.mergeLong(rowId, writeId, Math::max);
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
    int index = (int) (writeId - firstWriteId);
    return rowIds.getLong(index) == rowId
        && lastAcknowledgedIdByRow.getOrDefault(rowId, writeId) < successorIds.getLong(index);
  }

  private long getNextWriteId() {
    return firstWriteId + rowIds.size();
  }
}
