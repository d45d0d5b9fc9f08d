package dev.fdrepair.sql.plan;

import dev.fdrepair.core.memory.MemoryAccount;
import dev.fdrepair.sql.fragment.FragmentExecutor;
import dev.fdrepair.sql.relation.Relation;
import dev.fdrepair.sql.type.SqlException;
import java.time.ZoneId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a session supplies for one statement. */
public interface PlanContext {
  /** A null {@code schema} selects the search path. */
  Relation openRelation(@Nullable String schema, String name);

  /** Opens {@code fdrepair.changes(table, cursor)}. */
  default Relation openChanges(String table, @Nullable String cursor) {
    throw SqlException.ofUnsupported("fdrepair.changes outside a session");
  }

  /** Whether an earlier read of the statement has chosen the state of all of its tables. */
  default boolean hasStatementCut() {
    return false;
  }

  ZoneId getTimeZone();

  /** Calls a function that {@code functions.txt} defines as {@code session}. */
  @Nullable String callSessionFunction(String name, List<String> arguments);

  FragmentExecutor getExecutor();

  MemoryAccount getMemory();
}
