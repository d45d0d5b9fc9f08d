package dev.fdrepair.testkit.lifecycle;

import com.google.common.collect.Multiset;
import dev.fdrepair.testkit.history.Interval;
import dev.fdrepair.testkit.history.Outcome;
import dev.fdrepair.testkit.history.Promise;
import dev.fdrepair.testkit.history.PromiseViolation;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/** What the lifecycle workload observed, and the check of its transactions. Thread-safe. */
public final class LifecycleHistory {
  record Transaction(String token, Interval interval, Outcome outcome) {}

  /**
   * One table between its creation and its drop.
   *
   * @param owners the owner of each row in the table's last scan
   * @param unobservedInterval from the start of that scan until the table was known to be dropped
   */
  record Generation(Multiset<String> owners, Interval unobservedInterval) {}

  private final Queue<Transaction> transactions = new ConcurrentLinkedQueue<>();
  private final Queue<Generation> generations = new ConcurrentLinkedQueue<>();
  private final Queue<PromiseViolation> violations = new ConcurrentLinkedQueue<>();

  void addTransaction(Transaction transaction) {
    transactions.add(transaction);
  }

  void addGeneration(Generation generation) {
    generations.add(generation);
  }

  void addViolation(Promise promise, String description) {
    violations.add(new PromiseViolation(promise, description));
  }

  public long getCommittedTransactionCount() {
    return transactions.stream().filter(entry -> entry.outcome() == Outcome.APPLIED).count();
  }

  public long getGenerationCount() {
    return generations.size();
  }

  /** Returns every broken promise. The workload must have finished. */
  public List<PromiseViolation> findViolations() {
    List<PromiseViolation> result = new ArrayList<>(violations);
    for (Transaction transaction : transactions) {
      List<Integer> rowCounts =
          generations.stream()
              .map(generation -> generation.owners().count(transaction.token()))
              .filter(rowCount -> rowCount > 0)
              .toList();
      if (!isConsistent(transaction, rowCounts)) {
        result.add(
            new PromiseViolation(
                Promise.P1_WRITES_ARE_SAVED,
                "the tables that hold rows of %s have %s of them"
                    .formatted(transaction, rowCounts)));
      }
    }
    return result;
  }

  @Override
  public String toString() {
    return "%d tables created and dropped; %d of %d SQL transactions committed"
        .formatted(getGenerationCount(), getCommittedTransactionCount(), transactions.size());
  }

  private boolean isConsistent(Transaction transaction, List<Integer> rowCounts) {
    if (!rowCounts.isEmpty()) {
      return transaction.outcome() != Outcome.REFUSED
          && rowCounts.equals(List.of(LifecycleTable.ROWS_PER_TRANSACTION));
    }
    Interval interval = transaction.interval();
    return transaction.outcome() != Outcome.APPLIED
        || generations.stream()
            .map(Generation::unobservedInterval)
            .anyMatch(unobserved ->
                unobserved.startNanos() <= interval.endNanos()
                    && interval.startNanos() <= unobserved.endNanos());
  }
}
