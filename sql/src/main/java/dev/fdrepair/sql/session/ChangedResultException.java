package dev.fdrepair.sql.session;

import dev.fdrepair.sql.type.SqlException;
import dev.fdrepair.sql.type.SqlState;

/** The columns of a prepared statement's result differ from those that its client knows. */
public final class ChangedResultException extends SqlException {
  /** pgjdbc and asyncpg prepare a statement again if its error names this routine of PostgreSQL. */
  public static final String ROUTINE = "RevalidateCachedQuery";

  ChangedResultException() {
    super(SqlState.FEATURE_NOT_SUPPORTED, "cached plan must not change result type");
  }
}
