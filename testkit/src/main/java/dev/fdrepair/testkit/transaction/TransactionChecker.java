package dev.fdrepair.testkit.transaction;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import dev.fdrepair.testkit.history.Interval;
import dev.fdrepair.testkit.history.Outcome;
import dev.fdrepair.testkit.history.Promise;
import dev.fdrepair.testkit.history.PromiseViolation;
import dev.fdrepair.testkit.transaction.TransactionHistory.Cells;
import dev.fdrepair.testkit.transaction.TransactionHistory.Read;
import dev.fdrepair.testkit.transaction.TransactionHistory.Scope;
import dev.fdrepair.testkit.transaction.TransactionHistory.TokenLookup;
import dev.fdrepair.testkit.transaction.TransactionHistory.Transaction;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Checks a {@link TransactionHistory}. Each transaction names its predecessor in each account, so
 * the final tokens determine which transactions have committed, and their order in every account.
 */
final class TransactionChecker {
  private static final int MAX_VIOLATION_COUNT = 5;

  private final TransactionHistory history;
  private final Map<String, Transaction> transactionsByToken;

  /** By account, the tokens that it has had, from the first to the last. */
  private final Map<String, List<String>> tokensByAccount = new HashMap<>();

  private final Map<List<String>, Integer> indexesByAccountAndToken = new HashMap<>();
  private final List<PromiseViolation> violations = new ArrayList<>();

  TransactionChecker(TransactionHistory history) {
    this.history = history;
    transactionsByToken = Maps.uniqueIndex(history.transactions(), Transaction::token);
  }

  List<PromiseViolation> findViolations() {
    Map<String, Cells> finalRows = history.reads().getLast().rows();
    AccountTable.ACCOUNTS.forEach(
        account -> traceAccount(account, requireNonNull(finalRows.get(account)).token()));
    history.transactions().forEach(transaction -> checkOutcome(transaction, finalRows));
    if (violations.isEmpty()) {
      history.reads().forEach(this::checkAtomicity);
      history.lookups().forEach(this::checkLookup);
      AccountTable.ACCOUNTS.forEach(this::checkRealTimeOrder);
    }
    return violations.stream().limit(MAX_VIOLATION_COUNT).toList();
  }

  private void traceAccount(String account, String finalToken) {
    List<String> tokens = new ArrayList<>();
    for (String token = finalToken; token != null; ) {
      tokens.add(token);
      Transaction writer = transactionsByToken.get(token);
      token = writer == null ? null : writer.expectedTokens().get(account);
    }
    if (!tokens.getLast().equals(AccountTable.INITIAL_TOKEN)) {
      addViolation(
          Promise.P1_WRITES_ARE_SAVED,
          "no transaction wrote %s to %s".formatted(tokens.getLast(), account));
    }
    Collections.reverse(tokens);
    tokensByAccount.put(account, tokens);
    for (int index = 0; index < tokens.size(); index++) {
      indexesByAccountAndToken.put(List.of(account, tokens.get(index)), index);
    }
  }

  private void checkOutcome(Transaction transaction, Map<String, Cells> finalRows) {
    Set<Boolean> effects = findEffects(transaction, finalRows, Scope.TABLE);
    transaction
        .expectedTokens()
        .keySet()
        .forEach(account -> effects.add(getIndex(account, transaction.token()) >= 0));
    if (effects.size() > 1) {
      addViolation(Promise.WRITES_ARE_ATOMIC, "the final table has a part of " + transaction);
    } else if (transaction.outcome()
        == (effects.contains(true) ? Outcome.REFUSED : Outcome.APPLIED)) {
      addViolation(Promise.P1_WRITES_ARE_SAVED, "the final table contradicts " + transaction);
    }
  }

  private void checkAtomicity(Read read) {
    Map<String, String> sourcesByToken = new HashMap<>();
    read.rows()
        .forEach((key, cells) -> {
          boolean isAccount = tokensByAccount.containsKey(key);
          Transaction writer = transactionsByToken.get(cells.token());
          if (isAccount
              ? getIndex(key, cells.token()) < 0
              : writer == null || !isCommitted(writer)) {
            addViolation(
                Promise.P1_WRITES_ARE_SAVED,
                "%s saw the uncommitted %s in %s".formatted(describeRead(read), cells, key));
          } else if (isAccount
              && !sourcesByToken
                  .computeIfAbsent(cells.token(), _ -> cells.source())
                  .equals(cells.source())) {
            addViolation(
                Promise.WRITES_ARE_ATOMIC,
                "%s saw a load within %s".formatted(describeRead(read), writer));
          }
        });
    // A divided transaction follows the token of some row of the read.
    Stream<Transaction> candidates =
        read.scope() == Scope.KEYS
            ? read.rows().entrySet().stream()
                .flatMap(
                    row -> streamWriters(row.getKey(), row.getValue().token(), read.interval()))
            : history.transactions().stream();
    candidates
        .filter(transaction -> findEffects(transaction, read.rows(), read.scope()).size() > 1)
        .findFirst()
        .ifPresent(transaction ->
            addViolation(
                Promise.WRITES_ARE_ATOMIC,
                "%s saw a part of %s".formatted(describeRead(read), transaction)));
  }

  /**
   * Returns the writers of {@code account} after {@code token} that started before {@code read}
   * ended.
   */
  private Stream<Transaction> streamWriters(String account, String token, Interval read) {
    List<String> tokens = requireNonNull(tokensByAccount.get(account));
    return tokens.subList(getIndex(account, token) + 1, tokens.size()).stream()
        .flatMap(later -> Stream.ofNullable(transactionsByToken.get(later)))
        .takeWhile(writer -> writer.interval().startNanos() <= read.endNanos());
  }

  /**
   * Returns, for each row of {@code transaction} on which the read has evidence, whether it shows
   * the write.
   */
  private Set<Boolean> findEffects(Transaction transaction, Map<String, Cells> rows, Scope scope) {
    Set<Boolean> effects = new HashSet<>();
    if (scope != Scope.KEYS) {
      AccountTable.listReceipts(transaction.token())
          .forEach(receipt -> effects.add(rows.containsKey(receipt)));
    }
    // Changes also have accounts that a later transaction has written, and lack the earlier
    // receipts.
    if (scope != Scope.CHANGES || effects.contains(true)) {
      for (String account : transaction.expectedTokens().keySet()) {
        Cells cells = rows.get(account);
        int index = getIndex(account, transaction.token());
        if (scope != Scope.KEYS || cells != null) {
          effects.add(cells != null && index >= 0 && getIndex(account, cells.token()) >= index);
        }
      }
    }
    return effects;
  }

  /**
   * A lookup finds all receipts or none, and with them each account whose next writer had not
   * started.
   */
  private void checkLookup(TokenLookup lookup) {
    Transaction writer = transactionsByToken.get(lookup.token());
    boolean isAcknowledged =
        writer != null
            && writer.outcome() == Outcome.APPLIED
            && writer.interval().endNanos() < lookup.interval().startNanos();
    if (lookup.keys().isEmpty() ? isAcknowledged : writer == null || !isCommitted(writer)) {
      addViolation(Promise.P1_WRITES_ARE_SAVED, "%s contradicts %s".formatted(lookup, writer));
    } else if (!lookup.keys().isEmpty()) {
      List<String> expectedKeys = new ArrayList<>(AccountTable.listReceipts(lookup.token()));
      for (String account : requireNonNull(writer).expectedTokens().keySet()) {
        if (streamWriters(account, lookup.token(), lookup.interval()).findAny().isEmpty()) {
          expectedKeys.add(account);
        }
      }
      if (!lookup.keys().containsAll(expectedKeys)) {
        addViolation(Promise.WRITES_ARE_ATOMIC, "%s saw a part of %s".formatted(lookup, writer));
      }
    }
  }

  /** A request sees at least the token that any request before it has seen or written. */
  private void checkRealTimeOrder(String account) {
    record Access(Interval interval, int index, Object request) {}
    List<Access> accesses = new ArrayList<>();
    for (Read read : history.reads()) {
      Cells cells = read.rows().get(account);
      if (cells != null) {
        accesses.add(
            new Access(read.interval(), getIndex(account, cells.token()), describeRead(read)));
      }
    }
    for (Transaction transaction : history.transactions()) {
      if (transaction.outcome() == Outcome.APPLIED
          && transaction.expectedTokens().containsKey(account)) {
        accesses.add(
            new Access(
                transaction.interval(), getIndex(account, transaction.token()), transaction));
      }
    }
    accesses.sort(Comparator.comparingInt(Access::index).reversed());
    Access firstEnded = null;
    for (Access access : accesses) {
      if (firstEnded != null
          && firstEnded.index() > access.index()
          && firstEnded.interval().endNanos() < access.interval().startNanos()) {
        addViolation(
            Promise.P1_WRITES_ARE_SAVED,
            "%s had an earlier token of %s than %s"
                .formatted(access.request(), account, firstEnded.request()));
      }
      if (firstEnded == null || access.interval().endNanos() < firstEnded.interval().endNanos()) {
        firstEnded = access;
      }
    }
  }

  private boolean isCommitted(Transaction transaction) {
    return transaction.expectedTokens().keySet().stream()
        .allMatch(account -> getIndex(account, transaction.token()) >= 0);
  }

  /** Returns -1 if the account has never had {@code token}. */
  private int getIndex(String account, String token) {
    return indexesByAccountAndToken.getOrDefault(List.of(account, token), -1);
  }

  private static String describeRead(Read read) {
    return "the " + read.description() + " at " + read.interval();
  }

  private void addViolation(Promise promise, String description) {
    violations.add(new PromiseViolation(promise, description));
  }
}
