package dev.fdrepair.storage.delta;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fdrepair.storage.column.InMemorySection;
import dev.fdrepair.storage.file.SectionBuffer;
import dev.fdrepair.storage.segment.Segment;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DeltaRowsTest {
  @Test
  void evenlySpreadRowsTakeLessThanTwoBytes() {
    int[] rows = new Random(1).ints(25_000, 0, 1 << 19).distinct().sorted().toArray();

    assertThat(checkRoundTrip(rows)).isLessThan(2L * rows.length);
  }

  @Test
  void keepsRowsAtBothEndsOfASegment() {
    for (int count : new int[] {1, 7, 8, 9, 1000}) {
      int[] rows =
          IntStream.concat(
                  IntStream.range(0, count),
                  IntStream.range(Segment.MAX_ROW_COUNT - count, Segment.MAX_ROW_COUNT))
              .toArray();

      assertThat(checkRoundTrip(rows)).isLessThanOrEqualTo(40 + 4L * rows.length);
    }
  }

  /** Returns the encoded size. */
  private static long checkRoundTrip(int[] rows) {
    var buffer = new SectionBuffer();
    DeltaRows.writeRows(IntArrayList.wrap(rows), buffer);
    var decoded =
        new DeltaRows(
            InMemorySection.copyOf(buffer.getContent()).openReader(), Segment.MAX_ROW_COUNT);
    assertThat(IntStream.range(0, decoded.getCount()).map(decoded::getUnrecordedRow).toArray())
        .isEqualTo(rows);
    return buffer.getContent().byteSize();
  }
}
