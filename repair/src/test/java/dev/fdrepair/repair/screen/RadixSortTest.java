package dev.fdrepair.repair.screen;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Comparator;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class RadixSortTest {
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 25, 1_000, 100_000})
  void sortsUniformKeys(int size) {
    assertStableSort(new SplittableRandom(size).longs(size, 0, Long.MAX_VALUE).toArray());
  }

  @ParameterizedTest
  @ValueSource(ints = {30, 1_000, 100_000})
  void sortsClusteredAndEqualKeysStably(int size) {
    var random = new SplittableRandom(size);
    assertStableSort(random.longs(size).map(key -> key >>> random.nextInt(1, Long.SIZE)).toArray());
  }

  private static void assertStableSort(long[] unsortedKeys) {
    long[] keys = unsortedKeys.clone();
    int[] payloads = IntStream.range(0, keys.length).toArray();
    int[] expectedPayloads =
        Arrays.stream(payloads)
            .boxed()
            .sorted(Comparator.comparingLong(index -> unsortedKeys[index]))
            .mapToInt(index -> index)
            .toArray();

    RadixSort.sortPairs(keys, payloads, keys.length);

    assertThat(keys).isEqualTo(Arrays.stream(unsortedKeys).sorted().toArray());
    assertThat(payloads).isEqualTo(expectedPayloads);
  }
}
