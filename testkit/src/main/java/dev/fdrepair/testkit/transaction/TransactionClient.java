package dev.fdrepair.testkit.transaction;

import dev.fdrepair.testkit.transaction.TransactionHistory.Cells;
import java.util.List;
import java.util.Map;

/**
 * The requests of a {@link TransactionWorkload} that SQL can send too. They block, and throw
 * FdRepairException.
 */
interface TransactionClient {
  /** Returns whether the accounts had {@code expectedTokens}. See {@link AccountTable}. */
  boolean commitTransaction(String token, Map<String, String> expectedTokens);

  Map<String, Cells> readAccounts(List<String> accounts);

  /** Reads the accounts of {@code zip}, through an index. */
  Map<String, Cells> lookUpAccounts(String zip);

  Map<String, Cells> scanRows();
}
