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

  /** Reads the rows that have {@code value} in an indexed {@code column}. */
  Map<String, Cells> lookUpRows(String column, String value);

  Map<String, Cells> scanRows();
}
