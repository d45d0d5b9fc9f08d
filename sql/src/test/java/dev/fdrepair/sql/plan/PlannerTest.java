package dev.fdrepair.sql.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchRuntimeException;

import com.google.common.collect.Streams;
import dev.fdrepair.client.table.Filter;
import dev.fdrepair.core.Schema;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.memory.MemoryAccount;
import dev.fdrepair.core.memory.MemoryBudget;
import dev.fdrepair.core.memory.MemoryPool;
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
import java.time.ZoneOffset;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs queries on a relation in memory. PostgresComparisonProcessTest checks their semantics. */
class PlannerTest implements PlanContext {
  private static final Columns COLUMNS =
      Columns.ofTable(Schema.of(List.of("id", "Value"), List.of("id"), List.of()));
  private static final List<List<Value>> ROWS =
      List.of(
          SqlType.formatRow("1", "9"),
          SqlType.formatRow("2", "10"),
          SqlType.formatRow("3", "10.0"),
          SqlType.formatRow("4", "it's\\"),
          SqlType.formatRow("5", null),
          SqlType.formatRow("01", "-2"));

  @TempDir private static Path directory;
  private static Engine engine;
  private MemoryAccount memory = MemoryAccount.createUnlimited();

  @BeforeAll
  static void createEngine() {
    engine = new Engine(directory, new MemoryBudget(256 << 20));
  }

  @AfterAll
  static void closeEngine() {
    engine.close();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          value = '10'                                | 2
          value = 10                                  | 2 3
          value > 9                                   | 2 3
          value > '9'                                 | 4
          9 >= value                                  | 1 01
          value < -1                                  | 01
          value = 10::text                            | 2
          value > ('9'::int4)                         | 2 3
          value BETWEEN 9 AND 10                      | 1 2 3
          value NOT BETWEEN 0 AND 9                   | 2 3 01
          id = '1'                                    | 1
          id <> 1                                     | 2 3 4 5
          value <> '10'                               | 1 3 4 01
          value IN ('9', 10, NULL)                    | 1 2 3
          value NOT IN ('9', '10')                    | 3 4 01
          value NOT IN ('9', NULL)                    | ``
          NOT value = NULL                            | ``
          NOT (value IS NULL OR value < '9')          | 1 4
          NOT id = 1 AND id = 2                       | 2
          id IN (1, 2) AND value = 9 OR id = 5        | 1 5
          id = ANY('{1, "4",NULL}')                   | 1 4
          id = ANY('{}')                              | ``
          t."Value" = 'it''s\\' /* /* ; */ */ -- ;    | 4
          value = E'it\\'\\x73\\\\'                   | 4
          value = $a$it's\\$a$                        | 4
          """)
  void filterAndEngineSelectTheSameRows(String condition, String expectedIds) {
    assertThat(selectCells("SELECT id FROM t WHERE " + condition + "\n")).isEqualTo(expectedIds);
    assertThat(selectCells("SELECT id FROM t WHERE (" + condition + "\n) IS TRUE"))
        .isEqualTo(expectedIds);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          UNDEFINED_FUNCTION | SELECT read_text('input.txt')
          UNDEFINED_FUNCTION | SELECT * FROM read_csv('input.csv')
          UNDEFINED_FUNCTION | SELECT "fdrepair_call"('version')
          UNDEFINED_FUNCTION | SELECT "x); --"(1) OVER ()
          UNDEFINED_FUNCTION | SELECT sum(value) FROM t
          GROUPING_ERROR     | SELECT value FROM t WHERE count(*) > 1
          DATATYPE_MISMATCH  | SELECT 1 WHERE 'a'::text
          DIVISION_BY_ZERO   | SELECT 1 / (n - 900000) FROM generate_series(1, 1000000) n
          PROGRAM_LIMIT_EXCEEDED | SELECT repeat(id, 2000000000) FROM t
          PROGRAM_LIMIT_EXCEEDED | SELECT lpad(id, 2000000000) FROM t
          PROGRAM_LIMIT_EXCEEDED | SELECT replace(repeat(id, 1000), id, repeat(id, 1000)) FROM t
          PROGRAM_LIMIT_EXCEEDED | SELECT regexp_replace(repeat(id, 1000), '.', repeat(id, 1000), 'g') FROM t
          OUT_OF_MEMORY      | SELECT length(string_agg(repeat('x', 1000), '')) FROM generate_series(1, 1000000)
          """)
  void reportsSqlState(SqlState expectedState, String query) {
    assertFailure(query, expectedState);
  }

  @Test
  void castsPlainAndOtherTextToNumeric() {
    assertThat(
            selectCells(
                "SELECT t::numeric FROM unnest(ARRAY['0', '-12.5', '007.25', '999999999999', '-0.0000000001', '.5', '5.', '+3', ' 4 ', '1e-3', NULL, '1234567890123.5']) t"))
        .isEqualTo("0 -12.5 7.25 999999999999 -0.0000000001 0.5 5 3 4 0.001 null 1234567890123.5");
    for (String text : List.of("", "-", "1.2.3", "1-", "x")) {
      assertFailure(
          "SELECT t::numeric FROM unnest(ARRAY['1', '%s']) t".formatted(text),
          SqlState.INVALID_TEXT_REPRESENTATION);
    }
  }

  @Test
  void standaloneConditionIsAFilterOrAnError() {
    Filter filter = SqlParser.parseFilter("value > 9 AND NOT id = 3", COLUMNS.getSchema());

    assertThat(ROWS.stream().filter(COLUMNS.compileFilter(filter))).containsExactly(ROWS.get(1));
    assertThatThrownBy(() -> SqlParser.parseFilter("value LIKE '1%'", COLUMNS.getSchema()))
        .hasMessageContaining("compare columns with values");
  }

  @Test
  void namesAndLiteralsStayText() {
    assertThat(
            selectCells(
                "SELECT upper(\"a\"\"; --\") FROM (SELECT '''); $0 $* \\' AS \"a\"\"; --\") \"t0\""))
        .isEqualTo("'); $0 $* \\");
  }

  @Test
  void refusesAQueryThatExpandsExponentially() {
    assertFailure(
        "SELECT a FROM "
            + "(SELECT a || a AS a FROM ".repeat(25)
            + "(SELECT id AS a FROM t) t"
            + ") t".repeat(25),
        SqlState.PROGRAM_LIMIT_EXCEEDED);
    assertFailure(
        "SELECT " + "nullif(".repeat(40) + "id" + ", 'a')".repeat(40) + " FROM t",
        SqlState.PROGRAM_LIMIT_EXCEEDED);
    assertFailure(
        "SELECT " + "substr(".repeat(40) + "id" + ", 1, 2)".repeat(40) + " FROM t",
        SqlState.PROGRAM_LIMIT_EXCEEDED);
  }

  @Test
  void deepestAcceptedQueriesFitInTheStack() {
    assertThat(
            selectCells(
                "SELECT " + "lower(".repeat(95) + "id" + ")".repeat(95) + " FROM t LIMIT 1"))
        .isEqualTo("1");
    assertThat(
            selectCells(
                "SELECT " + "(SELECT ".repeat(30) + "id" + ")".repeat(30) + " FROM t WHERE id = 1"))
        .isEqualTo("1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"quote_literal(%s)", "quote_ident(%s)", "ARRAY[%s]::text"})
  void foldedConstantsCannotGrowWithoutBound(String template) {
    String expression = "'\"'''";
    for (int depth = 0; depth < 40; depth++) {
      expression = template.replace("%s", expression);
    }
    String query = "SELECT " + expression;

    assertThatThrownBy(() -> selectCells(query))
        .hasMessageContaining("the length of a computed constant");
  }

  @ParameterizedTest
  @ValueSource(strings = {"x", "*", "(SELECT x || id FROM t)"})
  void copiesOfADerivedColumnAreReserved(String item) {
    memory = new MemoryBudget(256 << 20).openAccount(MemoryPool.SQL);
    String query =
        "SELECT %s FROM (SELECT '%s' AS x) s"
            .formatted(String.join(", ", Collections.nCopies(90, item)), "a".repeat(1 << 20));

    assertThat(SqlException.from(catchRuntimeException(() -> selectCells(query))).getState())
        .isEqualTo(SqlState.PROGRAM_LIMIT_EXCEEDED);
  }

  @Test
  @Timeout(30)
  void interruptCancelsTheEngine() throws Exception {
    var failure = new CompletableFuture<RuntimeException>();
    Thread thread =
        Thread.ofPlatform()
            .start(() ->
                failure.complete(
                    catchRuntimeException(() ->
                        selectCells("SELECT sum(n) FROM generate_series(1, 1000000000000) n"))));
    while (Stream.of(thread.getStackTrace())
        .noneMatch(frame -> frame.getMethodName().equals("awaitRows"))) {
      Thread.onSpinWait();
    }
    thread.interrupt();

    assertThat(SqlException.from(failure.get()).getState()).isEqualTo(SqlState.QUERY_CANCELED);
  }

  @Override
  public Relation openRelation(String schema, String name) {
    var rows = new MemoryRelation(COLUMNS, () -> ROWS);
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
  public ZoneId getTimeZone() {
    return ZoneOffset.UTC;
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
    return memory;
  }

  private void assertFailure(String query, SqlState expectedState) {
    assertThatThrownBy(() -> selectCells(query))
        .satisfies(failure ->
            assertThat(SqlException.from(failure).getState())
                .as(failure.toString())
                .isEqualTo(expectedState));
  }

  private String selectCells(String query) {
    var select =
        (SelectStatement) SqlParser.parseStatements(query, getMemory()).getFirst().statement();
    try (var planner = new Planner(this, List.of(), false);
        RowStream rows = planner.planQuery(select.query()).readRows()) {
      return Streams.stream(rows.iterator())
          .map(row -> String.valueOf(row.getFirst()))
          .collect(Collectors.joining(" "));
    }
  }
}
