package dev.fdrepair.sql.plan;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Streams;
import dev.fdrepair.core.Schema;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.memory.MemoryAccount;
import dev.fdrepair.core.memory.MemoryBudget;
import dev.fdrepair.sql.engine.Engine;
import dev.fdrepair.sql.fragment.FragmentExecutor;
import dev.fdrepair.sql.parse.SqlParser;
import dev.fdrepair.sql.relation.Columns;
import dev.fdrepair.sql.relation.MemoryRelation;
import dev.fdrepair.sql.relation.Relation;
import dev.fdrepair.sql.relation.RowStream;
import dev.fdrepair.sql.relation.Selection;
import dev.fdrepair.sql.statement.SelectStatement;
import dev.fdrepair.sql.type.SqlException;
import dev.fdrepair.sql.type.SqlState;
import dev.fdrepair.sql.type.SqlType;
import java.nio.file.Path;
import java.time.ZoneId;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Runs queries on a table in memory, which has the same text in its key and in its column v. */
final class MemoryQueries implements PlanContext, AutoCloseable {
  private static final Columns COLUMNS =
      Columns.ofTable(Schema.of(List.of("id", "v"), List.of("id"), List.of()));

  private final Engine engine;
  private List<List<Value>> tableRows = List.of();

  MemoryQueries(Path directory) {
    engine = new Engine(directory, new MemoryBudget(256 << 20));
  }

  void setCells(String... cells) {
    tableRows = Stream.of(cells).map(cell -> SqlType.formatRow(cell, cell)).toList();
  }

  /** Returns the first column, joined by semicolons. */
  String selectCells(String query) {
    var select =
        (SelectStatement) SqlParser.parseStatements(query, getMemory()).getFirst().statement();
    try (var planner = new Planner(this, List.of(), false);
        RowStream rows = planner.planQuery(select.query()).readRows()) {
      return Streams.stream(rows.iterator())
          .map(row -> String.valueOf(row.getFirst()))
          .collect(Collectors.joining(";"));
    }
  }

  void assertFailure(String query, SqlState expectedState) {
    assertThatThrownBy(() -> selectCells(query))
        .extracting(failure -> SqlException.from(failure).getState())
        .isEqualTo(expectedState);
  }

  @Override
  public Relation openRelation(String schema, String name) {
    var rows = new MemoryRelation(COLUMNS, () -> tableRows);
    return new Relation() {
      @Override
      public Columns getColumns() {
        return COLUMNS;
      }

      @Override
      public boolean isTable() {
        return true;
      }

      @Override
      public RowStream readRows(Selection selection, List<Integer> columns, long limit) {
        return rows.readRows(selection, columns, limit);
      }
    };
  }

  @Override
  public boolean hasStatementCut() {
    return true;
  }

  @Override
  public ZoneId getTimeZone() {
    return ZoneId.of("America/New_York");
  }

  @Override
  public String callSessionFunction(String name, List<String> arguments) {
    throw new UnsupportedOperationException(name);
  }

  @Override
  public FragmentExecutor getExecutor() {
    return new FragmentExecutor(null, engine, 0);
  }

  @Override
  public MemoryAccount getMemory() {
    return MemoryAccount.createUnlimited();
  }

  @Override
  public void close() {
    engine.close();
  }
}
