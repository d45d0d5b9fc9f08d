package dev.fdrepair.storage.undo;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fdrepair.storage.StoreFixture;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HashCountsTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 40, 10_000})
  void pagesOfSpilledRunsHaveEachCountOnce(int limit) {
    var random = new SplittableRandom(limit);
    long[] hashes = random.longs(200).toArray();
    hashes[0] = Long.MIN_VALUE;
    hashes[1] = Long.MAX_VALUE;
    Map<Long, Long> expected = new TreeMap<>();
    Map<Long, Long> visited = new TreeMap<>();
    try (var counts = new HashCounts(new StoreFixture().files, 64)) {
      for (int index = 0; index < 1000; index++) {
        long count = random.nextLong(1, 5);
        counts.add(hashes[index % hashes.length], count);
        expected.merge(hashes[index % hashes.length], count, Long::sum);
      }
      counts.finish();

      long last = Long.MAX_VALUE;
      do {
        last =
            counts.visitRange(
                last + 1,
                Long.MAX_VALUE,
                limit,
                (hash, count) -> visited.merge(hash, count, Long::sum));
      } while (last < Long.MAX_VALUE);

      assertThat(visited).isEqualTo(expected);
      assertThat(expected)
          .allSatisfy((hash, count) -> assertThat(counts.getCount(hash)).isEqualTo(count));
      assertThat(counts.getCount(0)).isZero();
    }
  }
}
