package dev.fdrepair.core.env;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class PrefetchBudgetTest {
  @ParameterizedTest
  @CsvSource({"0, 0", "1, 1", "600, 300"})
  void missingPagesOfTheLastIntervalLimitTheCalls(int pageCount, int expectedBatchCount) {
    var budget = new PrefetchBudget();
    budget.startInterval(1_000_000);

    budget.startInterval(pageCount);

    assertThat(IntStream.range(0, 1_000).filter(_ -> budget.tryAcquireCalls(100)))
        .hasSize(expectedBatchCount);
  }
}
