package dev.fdrepair.testkit.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableMultiset;
import dev.fdrepair.testkit.history.Interval;
import dev.fdrepair.testkit.history.Outcome;
import dev.fdrepair.testkit.lifecycle.LifecycleHistory.Generation;
import dev.fdrepair.testkit.lifecycle.LifecycleHistory.Transaction;
import java.util.Collections;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LifecycleHistoryTest {
  private static final String TOKEN = "token";

  /** The first table is unobserved from time 10 to 15, and the second from 30 to 35. */
  @ParameterizedTest
  @CsvSource({
    "APPLIED, 0, 2, 0, 0",
    "APPLIED, 0, 0, 0, 1",
    "APPLIED, 0, 1, 0, 1",
    "APPLIED, 12, 0, 0, 0",
    "APPLIED, 12, 2, 2, 1",
    "APPLIED, 20, 0, 0, 1",
    "REFUSED, 20, 0, 0, 0",
    "REFUSED, 20, 0, 2, 1",
    "UNKNOWN, 20, 0, 0, 0",
    "UNKNOWN, 20, 0, 2, 0",
    "UNKNOWN, 20, 0, 1, 1"
  })
  void comparesATransactionWithTheScans(
      Outcome outcome,
      long startNanos,
      int firstRowCount,
      int secondRowCount,
      int expectedViolationCount) {
    var history = new LifecycleHistory();
    history.addTransaction(
        new Transaction(TOKEN, new Interval(startNanos, startNanos + 1), outcome));
    history.addGeneration(createGeneration(firstRowCount, 10));
    history.addGeneration(createGeneration(secondRowCount, 30));

    assertThat(history.findViolations()).hasSize(expectedViolationCount);
  }

  private static Generation createGeneration(int rowCount, long scanNanos) {
    return new Generation(
        ImmutableMultiset.copyOf(Collections.nCopies(rowCount, TOKEN)),
        new Interval(scanNanos, scanNanos + 5));
  }
}
