package dev.fdrepair.testkit.transaction;

import java.util.List;
import java.util.stream.IntStream;

/**
 * The table of a {@link TransactionHistory}. Each transaction has a unique token. It replaces the
 * token of some <em>accounts</em> with its own, on the condition that they have the tokens that it
 * has read, and inserts {@link #RECEIPT_COUNT} <em>receipts</em> that never change.
 */
final class AccountTable {
  static final String ID = "id";
  static final String ZIP = "zip";

  /** Passes rewrite it. */
  static final String CITY = "city";

  /** It has an index, so a lookup finds the rows that one transaction has written last. */
  static final String TOKEN = "token";

  /** The token of a transaction, or the name of a later load. Every load writes all accounts. */
  static final String SOURCE = "source";

  static final List<String> COLUMNS = List.of(ID, ZIP, CITY, TOKEN, SOURCE);
  static final String RULES = "zip -> city\nprotect zip\n";
  static final String INITIAL_TOKEN = "initial";
  static final int RECEIPT_COUNT = 2;
  static final List<String> ACCOUNTS =
      IntStream.range(0, 24).mapToObj(index -> "account-" + index).toList();

  private AccountTable() {}

  static List<String> listReceipts(String token) {
    return IntStream.range(0, RECEIPT_COUNT)
        .mapToObj(index -> "receipt-" + index + "-" + token)
        .toList();
  }
}
