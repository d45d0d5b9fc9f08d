package dev.fdrepair.testkit.transaction;

import com.google.common.collect.Lists;
import com.google.common.collect.TreeMultiset;
import dev.fdrepair.testkit.history.Interval;
import dev.fdrepair.testkit.history.Outcome;
import dev.fdrepair.testkit.history.PromiseViolation;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * What the transaction workload sent and received. The last read is a scan after all other
 * requests.
 */
public record TransactionHistory(
    List<Transaction> transactions, List<Read> reads, List<TokenLookup> lookups) {
  /** {@code expectedTokens} has the accounts that it writes. */
  record Transaction(
      String token, Map<String, String> expectedTokens, Interval interval, Outcome outcome) {}

  /** The cells of one row that the check uses. */
  record Cells(String token, String source) {}

  /** What a read returns, and so what can be concluded from a row's absence. */
  enum Scope {
    /** Some accounts. */
    KEYS,
    /** All rows, in a scan or in a pass's snapshot. */
    TABLE,
    /** The rows that have changed since a cursor. */
    CHANGES
  }

  /** A successful read. {@code rows} are by key. */
  record Read(String description, Scope scope, Interval interval, Map<String, Cells> rows) {}

  /** The keys of the rows that a lookup has found with {@code token}. */
  record TokenLookup(String token, Interval interval, Set<String> keys) {}

  public long getCommittedCount() {
    return transactions.stream()
        .filter(transaction -> transaction.outcome() == Outcome.APPLIED)
        .count();
  }

  /** Returns the first few broken promises. */
  public List<PromiseViolation> findViolations() {
    return new TransactionChecker(this).findViolations();
  }

  @Override
  public String toString() {
    return "transactions of several shards: %s; reads: %s; lookups by token: %d"
        .formatted(
            TreeMultiset.create(Lists.transform(transactions, Transaction::outcome)),
            TreeMultiset.create(Lists.transform(reads, Read::description)),
            lookups.size());
  }
}
