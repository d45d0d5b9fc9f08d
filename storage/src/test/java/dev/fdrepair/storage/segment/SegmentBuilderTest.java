package dev.fdrepair.storage.segment;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.fdrepair.core.Value;
import dev.fdrepair.storage.column.Compression;
import java.lang.management.ManagementFactory;
import java.lang.ref.WeakReference;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SegmentBuilderTest {
  @Test
  void emptyBuilderOfAWideTableIsSmall() {
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    var layout = new SegmentLayout(12_000, List.of(0), null);
    long startBytes = threads.getCurrentThreadAllocatedBytes();

    var builder = new SegmentBuilder(layout, new SegmentLimits(100, 1 << 20));

    assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes).isLessThan(8 << 20);
    List<Value> values =
        IntStream.of(1, 24, 40, 126, 127, 3)
            .mapToObj(length -> Value.of("v".repeat(length)))
            .toList();
    for (int column = 0; column < layout.columnCount(); column++) {
      values.forEach(builder.getColumn(column)::addValue);
    }
    Segment segment = builder.buildInMemory(Compression.NONE);
    assertThat(IntStream.range(0, values.size()).mapToObj(row -> segment.getRequiredValue(row, 1)))
        .isEqualTo(values);
  }

  @Test
  void smallSegmentKeepsAColumnOnlyWhileItIsUsed() {
    var builder =
        new SegmentBuilder(new SegmentLayout(1, List.of(0), null), new SegmentLimits(100, 1 << 20));
    builder.getColumn(0).addValue(Value.of("key"));
    Segment segment = builder.buildInMemory(Compression.NONE);
    assertThat(segment.getColumn(0)).isSameAs(segment.getKeyColumns().getFirst());
    var column = new WeakReference<>(segment.getColumn(0));

    System.gc();

    assertThat(column.get()).isNull();
    assertThat(segment.getRequiredValue(0, 0)).isEqualTo(Value.of("key"));
  }
}
