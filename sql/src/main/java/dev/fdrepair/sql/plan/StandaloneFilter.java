package dev.fdrepair.sql.plan;

import dev.fdrepair.client.table.Filter;
import dev.fdrepair.core.Schema;
import dev.fdrepair.core.memory.MemoryAccount;
import dev.fdrepair.sql.fragment.FragmentExecutor;
import dev.fdrepair.sql.relation.Columns;
import dev.fdrepair.sql.relation.Relation;
import dev.fdrepair.sql.relation.RowStream;
import dev.fdrepair.sql.relation.Selection;
import dev.fdrepair.sql.syntax.Expression;
import dev.fdrepair.sql.type.SqlException;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Binds a condition on one table outside a session. */
public final class StandaloneFilter implements PlanContext {
  private StandaloneFilter() {}

  public static Filter bindFilter(Expression condition, Schema schema) {
    var table =
        new Relation() {
          @Override
          public Columns getColumns() {
            return Columns.ofTable(schema);
          }

          @Override
          public boolean isTable() {
            return true;
          }

          @Override
          public RowStream readRows(Selection selection, List<Integer> columns, long limit) {
            throw createError();
          }
        };
    return new Planner(new StandaloneFilter(), List.of(), true)
        .planProjection(table, "", List.of(), condition, Map.of())
        .findSelection()
        .orElseThrow(StandaloneFilter::createError)
        .filter();
  }

  @Override
  public Relation openRelation(@Nullable String schema, String name) {
    throw createError();
  }

  @Override
  public ZoneId getTimeZone() {
    return ZoneOffset.UTC;
  }

  @Override
  public @Nullable String callSessionFunction(String name, List<String> arguments) {
    throw createError();
  }

  @Override
  public FragmentExecutor getExecutor() {
    throw createError();
  }

  @Override
  public MemoryAccount getMemory() {
    return MemoryAccount.createUnlimited();
  }

  private static SqlException createError() {
    return SqlException.ofUnsupported(
        "this condition",
        "compare columns with values by =, <>, <, <=, >, >=, BETWEEN, IN and IS NULL, and combine those with AND, OR and NOT");
  }
}
