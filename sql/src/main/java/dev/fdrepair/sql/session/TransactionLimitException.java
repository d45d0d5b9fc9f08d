package dev.fdrepair.sql.session;

import dev.fdrepair.sql.type.SqlException;

/** A change does not fit beside the transaction's pending writes. */
final class TransactionLimitException extends SqlException {
  TransactionLimitException(SqlException limit) {
    super(limit.getState(), "%s", limit.getMessage());
  }
}
