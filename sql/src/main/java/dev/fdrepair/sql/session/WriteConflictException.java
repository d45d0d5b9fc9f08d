package dev.fdrepair.sql.session;

import dev.fdrepair.sql.type.SqlException;
import dev.fdrepair.sql.type.SqlState;

/** A row that a write has read was changed before the write could commit. Nothing was written. */
public final class WriteConflictException extends SqlException {
  public WriteConflictException() {
    super(
        SqlState.SERIALIZATION_FAILURE,
        "could not serialize access due to concurrent update; nothing was written");
  }
}
