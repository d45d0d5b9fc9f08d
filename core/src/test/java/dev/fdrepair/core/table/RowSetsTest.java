package dev.fdrepair.core.table;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class RowSetsTest {
  private static final int ROW_COUNT = 5;

  @Test
  void resultsEqualThoseOfBitMasks() {
    for (int left = 0; left < 1 << ROW_COUNT; left++) {
      for (int right = 0; right < 1 << ROW_COUNT; right++) {
        assertThat(RowSets.mergeRows(listRows(left), listRows(right)))
            .isEqualTo(listRows(left | right));
        assertThat(RowSets.subtractRows(listRows(left), listRows(right)))
            .isEqualTo(listRows(left & ~right));
      }
    }
  }

  private static int[] listRows(int mask) {
    return IntStream.range(0, ROW_COUNT).filter(row -> (mask >> row & 1) != 0).toArray();
  }
}
