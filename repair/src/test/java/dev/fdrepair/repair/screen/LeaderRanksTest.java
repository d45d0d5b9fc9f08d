package dev.fdrepair.repair.screen;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

final class LeaderRanksTest {
  private final int[] costs = LeaderRanks.computeCosts(new long[] {900, 100, 1_900});

  @Test
  void holdersUpToTheMedianTimeLeadEquallyOften() {
    assertThat(countWins(costs[1], costs[0])).isBetween(4_800L, 5_200L);
  }

  @Test
  void holderWithTwiceTheTimeLeadsAnEighthOfTheSharedVariants() {
    assertThat(countWins(costs[2], costs[0])).isBetween(1_100L, 1_400L);
  }

  private static long countWins(int cost, int otherCost) {
    return LongStream.range(0, 10_000)
        .filter(i -> LeaderRanks.drawRank(2 * i, cost) < LeaderRanks.drawRank(2 * i + 1, otherCost))
        .count();
  }
}
