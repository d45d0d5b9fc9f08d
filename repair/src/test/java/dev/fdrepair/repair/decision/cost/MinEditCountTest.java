package dev.fdrepair.repair.decision.cost;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fdrepair.repair.decision.model.Support;
import dev.fdrepair.repair.table.Recency;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MinEditCountTest {
  @ParameterizedTest
  @CsvSource({"1, 0", "64, 0", "100, 5", "400, 30", "1000000, 2480"})
  void computesOverturningCost(int entityCount, double expectedCost) {
    assertThat(MinEditCount.computeOverturningCost(entityCount)).isEqualTo(expectedCost);
  }

  @ParameterizedTest
  @CsvSource({"1, 1, 0", "2, 2, 0", "3, 3, 6", "7, 7, 30", "7, 1, 0"})
  void computesOverrulingCost(int editCount, int independentCount, double expectedCost) {
    var edits = new Support.Edits(editCount, (1L << independentCount) - 1, Recency.NONE);
    Support support = Support.ofUnreadRows(1, 1, Recency.NONE).withEdits(edits);

    assertThat(MinEditCount.computeOverrulingCost(support)).isEqualTo(expectedCost);
  }

  @ParameterizedTest
  @CsvSource({"10, 6, 14", "60, 40, 90", "300, 300, 1200"})
  void estimatesTheElementsOfAMask(int elementCount, int minEstimate, int maxEstimate) {
    for (long first = 0; first < 100_000; first += 1000) {
      long mask =
          LongStream.range(first, first + elementCount)
              .map(Support::createMask)
              .reduce(0, (left, right) -> left | right);

      assertThat(MinEditCount.countElements(mask, 4 * elementCount))
          .isBetween((double) minEstimate, (double) maxEstimate);
    }
  }
}
