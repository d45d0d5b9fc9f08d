package dev.fdrepair.repair.count;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fdrepair.core.Value;
import dev.fdrepair.core.memory.MemoryAccount;
import dev.fdrepair.core.table.RowBatch;
import dev.fdrepair.repair.count.index.SegmentTupleCache;
import dev.fdrepair.repair.count.index.SegmentTuples;
import dev.fdrepair.testkit.local.HeapRowBatch;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class SegmentTupleCacheTest {
  private static final int TUPLE_COUNT = 10;
  private static final long BYTES_PER_ENTRY = 16 * TUPLE_COUNT;

  private final MemoryAccount memory = MemoryAccount.createUnlimited();

  @Test
  void reservesWhatItKeepsAndEvictsTheLeastRecentlyUsedSegment() {
    var cache = new SegmentTupleCache(memory, 16 * 3 * BYTES_PER_ENTRY);
    RowBatch first = createBatch();
    RowBatch second = createBatch();
    SegmentTuples tuples = cache.findTuples(first, createGrouping(0)).orElseThrow();
    assertThat(cache.findTuples(first, createGrouping(1))).isPresent();
    assertThat(cache.findTuples(first, createGrouping(0))).containsSame(tuples);
    assertThat(memory.getReservedBytes()).isEqualTo(2 * BYTES_PER_ENTRY);

    assertThat(cache.findTuples(second, createGrouping(0))).isPresent();
    assertThat(cache.findTuples(second, createGrouping(1))).isPresent();

    assertThat(memory.getReservedBytes()).isEqualTo(2 * BYTES_PER_ENTRY);
    assertThat(cache.findTuples(first, createGrouping(0)).orElseThrow()).isNotSameAs(tuples);
  }

  private static Grouping createGrouping(int keyColumn) {
    return new Grouping(List.of(keyColumn), List.of(), List.of(1 - keyColumn), List.of());
  }

  private static RowBatch createBatch() {
    return HeapRowBatch.of(
        2,
        IntStream.range(0, 100 * TUPLE_COUNT)
            .mapToObj(row -> Value.of("value" + row % TUPLE_COUNT))
            .map(value -> new Value[] {value, value})
            .toList());
  }
}
