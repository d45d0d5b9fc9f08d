package dev.fdrepair.sql.parse;

import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.sql.type.SqlException;
import java.util.ArrayList;
import java.util.List;

/** Finds the transaction control in a query that may be invalid, without keeping its tokens. */
public final class TransactionScanner {
  /** The length of {@code ROLLBACK TRANSACTION AND CHAIN}. */
  private static final int MAX_PREFIX_TOKEN_COUNT = 4;

  private final List<Token> statementPrefix = new ArrayList<>();
  private boolean isTransactionOpen;

  private TransactionScanner() {}

  /** Whether {@code sql}, up to its first invalid token, has a BEGIN that it does not end. */
  public static boolean leavesTransactionOpen(String sql) {
    var scanner = new TransactionScanner();
    try {
      var _ = Lexer.readTokens(sql, Integer.MAX_VALUE, scanner::addToken);
    } catch (SqlException | FdRepairException _) {
      // The caller reports the query's error.
    }
    scanner.endStatement();
    return scanner.isTransactionOpen;
  }

  private void addToken(Token token) {
    if (token.matches(";")) {
      endStatement();
    } else if (statementPrefix.size() < MAX_PREFIX_TOKEN_COUNT) {
      statementPrefix.add(token);
    }
  }

  private void endStatement() {
    var reader = new TokenReader(statementPrefix);
    if (reader.skipAnyOf("begin", "start")) {
      isTransactionOpen = true;
    } else if (reader.skipAnyOf("commit", "end", "rollback", "abort")) {
      reader.skipAnyOf("work", "transaction");
      isTransactionOpen &= reader.isAt("to") || reader.isAt("and", "chain");
    }
    statementPrefix.clear();
  }
}
