package dev.fdrepair.sql.parse;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Splitter;
import dev.fdrepair.core.memory.MemoryAccount;
import dev.fdrepair.sql.type.SqlException;
import dev.fdrepair.sql.type.SqlState;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SqlParserTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT a FROM t FOR UPDATE",
        "SELECT a INTO u FROM t",
        "SELECT a FROM t NATURAL JOIN u",
        "SELECT a FROM t TABLESAMPLE SYSTEM (1)",
        "SELECT a FROM t ORDER BY a COLLATE \"en_US\"",
        "SELECT a FROM t FETCH FIRST 2 ROWS WITH TIES",
        "SELECT a::bytea FROM t",
        "INSERT INTO t VALUES (1), (2) LIMIT 1",
        "INSERT INTO t VALUES (1) ON CONFLICT (id) WHERE a = 1 DO NOTHING",
        "UPDATE t SET a = 1 FROM u WHERE id = 1",
        "UPDATE t SET a = 1 WHERE id = 1 LIMIT 0",
        "DELETE FROM t USING u WHERE id = 1",
        "DELETE FROM t WHERE id = 1 LIMIT 0",
        "CREATE TABLE t (id int PRIMARY KEY)",
        "CREATE TABLE t (id varchar(5) PRIMARY KEY)",
        "CREATE TABLE t (id text)",
        "CREATE TABLE t (id text PRIMARY KEY, a text NOT NULL)",
        "CREATE TABLE t (id text PRIMARY KEY, a text UNIQUE)",
        "CREATE TABLE t (id text PRIMARY KEY DEFAULT 'x')",
        "CREATE TEMP TABLE t (id text PRIMARY KEY)",
        "CREATE UNIQUE INDEX ON t (a)",
        "CREATE INDEX ON t (a, b)",
        "DROP TABLE t, u",
        "TRUNCATE t",
        "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ",
        "COMMIT AND CHAIN",
        "SET ROLE admin",
        "COPY t FROM 'input.csv'",
        "COPY t TO STDOUT (FORMAT binary)",
        "COPY t FROM STDIN (FORMAT csv, FORCE_NULL a)",
        "COPY t FROM STDIN WHERE a = 1",
        "DECLARE c CURSOR WITH HOLD FOR SELECT 1",
        "FETCH BACKWARD 1 FROM c"
      })
  void refusesWhatItWouldNotExecuteCompletely(String sql) {
    assertFailure(sql, SqlState.FEATURE_NOT_SUPPORTED);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELEC 1",
        "SELECT a FROM t LIMIT 1, 2",
        "SELECT a = b = c",
        "SELECT 'a",
        "SELECT 1 /*",
        "SELECT 0x1F",
        "SELECT a FROM t WHERE",
        "SELECT 1; SELECT (",
        "DROP TABLE"
      })
  void reportsSyntaxErrors(String sql) {
    assertFailure(sql, SqlState.SYNTAX_ERROR);
  }

  @Test
  void refusesStatementsThatWouldExhaustTheStackOrTheHeap() {
    assertFailure("SELECT " + "(".repeat(5_000), SqlState.PROGRAM_LIMIT_EXCEEDED);
    assertFailure("SELECT a FROM t WHERE " + "NOT ".repeat(5_000), SqlState.PROGRAM_LIMIT_EXCEEDED);
    assertFailure("SELECT " + "1 * ".repeat(5_000), SqlState.PROGRAM_LIMIT_EXCEEDED);
    assertFailure("SELECT " + "1, ".repeat(60_000), SqlState.PROGRAM_LIMIT_EXCEEDED);
  }

  @Test
  void mutatedStatementsCauseNoInternalError() {
    List<List<String>> statements =
        Stream.of(
                "SELECT t . * , a AS b , count ( * ) , version ( ) FROM public . t WHERE NOT ( a IN ( 1 , $1 ) OR b IS NULL ) AND c = ANY ( $2 ) LIMIT ALL",
                "INSERT INTO t AS u ( a , b ) VALUES ( - 1 , 'x' :: text ) ON CONFLICT ( a ) DO UPDATE SET b = excluded . b WHERE a BETWEEN 1 AND 2",
                "UPDATE t SET ( a , b ) = ( CAST ( 1 AS text ) , true ) WHERE id >= 1 ; DELETE FROM t WHERE id <> 1",
                "COPY ( SELECT current_user ) TO STDOUT ( FORMAT csv , HEADER )",
                "CREATE TABLE t ( a text , PRIMARY KEY ( a ) ) ; FETCH 2 FROM c")
            .map(Splitter.on(' ')::splitToList)
            .toList();
    List<String> vocabulary = statements.stream().flatMap(List::stream).toList();
    var random = new Random(Long.getLong("fuzz.seed", 1));
    for (int iteration = 0; iteration < 20_000; iteration++) {
      List<String> tokens = new ArrayList<>(statements.get(iteration % statements.size()));
      tokens.add(random.nextInt(tokens.size()), vocabulary.get(random.nextInt(vocabulary.size())));
      int start = random.nextInt(tokens.size());
      tokens.subList(start, Math.min(tokens.size(), start + random.nextInt(4))).clear();
      String sql = String.join(" ", tokens);
      try {
        assertThat(SqlParser.parseStatements(sql, MemoryAccount.createUnlimited())).isNotEmpty();
      } catch (RuntimeException failure) {
        assertThat(SqlException.from(failure).getState())
            .as("%s: %s", sql, failure)
            .isNotEqualTo(SqlState.INTERNAL_ERROR);
      }
    }
  }

  private void assertFailure(String sql, SqlState expectedState) {
    assertThatThrownBy(() -> SqlParser.parseStatements(sql, MemoryAccount.createUnlimited()))
        .extracting(failure -> SqlException.from(failure).getState())
        .as(sql)
        .isEqualTo(expectedState);
  }
}
