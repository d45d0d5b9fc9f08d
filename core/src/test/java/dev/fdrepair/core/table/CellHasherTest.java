package dev.fdrepair.core.table;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class CellHasherTest {
  private static final int SEED_COUNT = 1_000;

  @Test
  void ignoresTheBytesAroundACell() {
    var hasher = new CellHasher(1, 0);
    byte[] text = "the quick brown fox jumps over the lazy dog and runs away".getBytes(UTF_8);

    for (int length = 0; length <= 50; length++) {
      assertThat(hasher.hashKey(text, 3, length))
          .isEqualTo(hasher.hashKey(Arrays.copyOfRange(text, 3, 3 + length), 0, length));
    }
  }

  @Test
  void separatesLengthsColumnsAndHalves() {
    long[] hashes =
        IntStream.range(0, 400)
            .mapToObj(i -> hashCell(new CellHasher(0, i / 40), new byte[i % 40]))
            .flatMapToLong(Arrays::stream)
            .toArray();

    assertThat(hashes).doesNotHaveDuplicates().doesNotContain(0);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 16, 33})
  void eachInputBitFlipsEachOutputBitUnderHalfOfTheSeeds(int length) {
    var random = new SplittableRandom(length);
    for (int inputBit = 0; inputBit < length * Byte.SIZE; inputBit++) {
      byte[] flipped = new byte[length];
      flipped[inputBit / Byte.SIZE] = (byte) (1 << (inputBit % Byte.SIZE));
      int[] flipCounts = new int[CellHasher.PAIR_LENGTH * Long.SIZE];
      for (int i = 0; i < SEED_COUNT; i++) {
        var hasher = new CellHasher(random.nextLong(), 0);
        countFlips(hashCell(hasher, new byte[length]), hashCell(hasher, flipped), flipCounts);
      }
      Arrays.sort(flipCounts);
      assertThat(flipCounts[0]).isGreaterThan(SEED_COUNT * 2 / 5);
      assertThat(flipCounts[flipCounts.length - 1]).isLessThan(SEED_COUNT * 3 / 5);
    }
  }

  private static void countFlips(long[] left, long[] right, int[] flipCounts) {
    for (int bit = 0; bit < flipCounts.length; bit++) {
      flipCounts[bit] += (int) ((left[bit / Long.SIZE] ^ right[bit / Long.SIZE]) >>> bit) & 1;
    }
  }

  private static long[] hashCell(CellHasher hasher, byte[] cell) {
    long[] pair = new long[CellHasher.PAIR_LENGTH];
    byte[] padded = Arrays.copyOf(cell, cell.length + CellHasher.PADDING_BYTES);
    hasher.hashStrings(padded, new int[] {0, cell.length}, 1, pair, 0);
    return pair;
  }
}
