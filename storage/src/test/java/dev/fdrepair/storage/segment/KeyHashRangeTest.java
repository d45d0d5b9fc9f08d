package dev.fdrepair.storage.segment;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fdrepair.core.Value;
import dev.fdrepair.storage.column.Compression;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KeyHashRangeTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 7, 500})
  void searchFindsEveryRowUpToTheHashAndFewOthers(int rowCount) {
    var builder =
        new SegmentBuilder(
            new SegmentLayout(1, List.of(0), null), new SegmentLimits(rowCount, 1 << 20));
    for (int row = 0; row < rowCount; row++) {
      byte[] key = Value.of("key" + row).getBytes();
      builder.getColumn(0).addBytes(key, 0, key.length);
    }
    long[] hashes = builder.hashKeys();
    Segment segment = builder.buildInMemory(Compression.NONE);

    for (long maxKeyHash : hashes) {
      int[] expected =
          IntStream.range(0, rowCount)
              .filter(row -> Long.compareUnsigned(hashes[row], maxKeyHash) <= 0)
              .toArray();
      assertThat(segment.findRowsByKeyHash(maxKeyHash))
          .isSorted()
          .containsSubsequence(expected)
          .hasSizeLessThan(expected.length + 100);
    }
  }
}
