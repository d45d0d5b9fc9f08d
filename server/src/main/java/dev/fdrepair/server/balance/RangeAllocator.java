package dev.fdrepair.server.balance;

import com.google.common.hash.HashCode;
import dev.fdrepair.storage.TableSnapshot.RowRange;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;

/** A primary's choice of the rows that the secondaries of one shard read. Not thread-safe. */
final class RangeAllocator {
  private final SequencedMap<HashCode, RowRange> freeRanges = new LinkedHashMap<>();
  private final List<RowRange> allocatedRanges = new ArrayList<>();

  RangeAllocator(List<RowRange> ranges) {
    ranges.forEach(range -> freeRanges.put(range.segmentId(), range));
  }

  /**
   * Returns up to {@code rowCount} rows of {@code segmentIds} that no earlier call has returned.
   */
  List<RowRange> allocateRows(Set<HashCode> segmentIds, long rowCount, boolean startsAtEnd) {
    List<RowRange> ranges = new ArrayList<>();
    long remainingCount = rowCount;
    for (RowRange free : List.copyOf((startsAtEnd ? freeRanges.reversed() : freeRanges).values())) {
      int count = (int) Math.min(remainingCount, free.getRowCount());
      if (count > 0 && segmentIds.contains(free.segmentId())) {
        int splitRow = free.startRow() + count;
        ranges.add(new RowRange(free.segmentId(), free.startRow(), splitRow));
        freeRanges.put(free.segmentId(), new RowRange(free.segmentId(), splitRow, free.endRow()));
        remainingCount -= count;
      }
    }
    allocatedRanges.addAll(ranges);
    return ranges;
  }

  List<RowRange> getAllocatedRanges() {
    return allocatedRanges;
  }
}
