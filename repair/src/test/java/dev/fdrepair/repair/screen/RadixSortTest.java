package dev.fdrepair.repair.screen;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class RadixSortTest {
  @ParameterizedTest
  @CsvSource({"0, 63", "31, 63", "1000, 63", "50000, 63", "50000, 45", "50000, 3"})
  void sortsUniformAndClusteredKeys(int size, int keyBitCount) {
    long[] keys = new SplittableRandom(size).longs(size).map(key -> key >>> -keyBitCount).toArray();
    long[] expected = Arrays.stream(keys).sorted().toArray();

    new RadixSort().sortKeys(keys, size);

    assertThat(keys).isEqualTo(expected);
  }

  @Test
  void ordersOnlyKeysWithEqualHashBitsByUnsignedFingerprint() {
    long[] keys = {0x10, 0x11, 0x12, 0x23, 0x34, 0x35};
    long[] fingerprints = {7, -1, 7, 0, 9, 8};

    RadixSort.sortTies(keys, keys.length, fingerprints);

    assertThat(Arrays.stream(keys).map(key -> fingerprints[(int) key & 0xF]).toArray())
        .containsExactly(7, 7, -1, 0, 8, 9);
  }
}
