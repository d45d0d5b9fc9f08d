package dev.fdrepair.sql.plan;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fdrepair.sql.type.SqlState;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The forms in which the engine alone would differ from PostgreSQL, or from a shard's filter. */
class SemanticsTest {
  @TempDir private static Path directory;
  @AutoClose private static MemoryQueries queries;

  @BeforeAll
  static void createEngine() {
    queries = new MemoryQueries(directory);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          v < date '2020-01-01' | 2015-06-01;12/11/26;25-03-26;2015-02-30;2015-06-01 10:00:00 PM;-infinity | 2015-06-01;-infinity
          v = timestamp '2026-01-31 10:00' | 2026-01-31T10:00:00;2026-01-31 10:00;2026-01-31 10:00:00 PM | 2026-01-31T10:00:00;2026-01-31 10:00
          v > 900 | 950; 1000;1_500;1e30;-1e30;900.0000000000000000001;900;NaN;1e999999999 | 950;1e30;900.0000000000000000001;1e999999999
          v < 0 | -1e-30;1e-30;-1e-999999999;0;-1e30 | -1e-30;-1e-999999999;-1e30
          v <> 900 | 900.0;9e2;900.0000000000000000001;1e30;x | 900.0000000000000000001;1e30
          v >= 0.1000000000000000000002 | 0.1;0.1000000000000000000002;0.2;x | 0.1000000000000000000002;0.2
          v > 900::float8 | 950;NaN;inf;1_500;1e30 | 950;1e30
          v = 0.1::float8 | 0.1;0.10000000000000001;0.2 | 0.1;0.10000000000000001
          v = 0.1::real | 0.1;0.2 | 0.1
          v = true | t;True;YES;1;f;x | t;True;YES;1
          v <> true | t;True;FALSE;oFF;x | FALSE;oFF
          v = 'a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11'::uuid | A0EEBC999C0B4EF8BB6D6BB9BD380A11;x | A0EEBC999C0B4EF8BB6D6BB9BD380A11
          v <> 'a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11'::uuid | A0EEBC999C0B4EF8BB6D6BB9BD380A11;x;b0eebc999c0b4ef8bb6d6bb9bd380a11 | b0eebc999c0b4ef8bb6d6bb9bd380a11
          v = 'a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11'::uuid | {a0eebc999c0b4ef8bb6d6bb9bd380a11};x | {a0eebc999c0b4ef8bb6d6bb9bd380a11}
          v::uuid = 'A0EEBC99-9C0B-4EF8-BB6D-6BB9BD380A11' | {a0eebc999c0b4ef8bb6d6bb9bd380a11} | {a0eebc999c0b4ef8bb6d6bb9bd380a11}
          v = ANY (ARRAY[lower(v)::uuid]) | A0EEBC999C0B4EF8BB6D6BB9BD380A11 | A0EEBC999C0B4EF8BB6D6BB9BD380A11
          v::uuid = ANY ('{A0eebc999c0b4ef8bb6d6bb9bd380a11}') | A0EEBC999C0B4EF8BB6D6BB9BD380A11 | A0EEBC999C0B4EF8BB6D6BB9BD380A11
          id <> 17 | 17;017;18 | 18
          id NOT IN (17, 19) | 17;017;18 | 18
          id NOT IN (SELECT 17) | 17;017;18 | 18
          id = (SELECT 17) | 17;017;18 | 17;017
          id = timestamp '2026-01-31 08:30' | 2026-01-31T08:30:00;x | 2026-01-31T08:30:00
          NOT 'a' = ANY (string_to_array(nullif(v, 'none'), ',')) | a,b;b;none | b
          'a' <> ALL (string_to_array(nullif(v, 'none'), ',')) | a,b;b;none | b
          """)
  void conditionSelectsTheSameCellsInEveryPlan(String condition, String cells, String expected) {
    queries.setCells(cells.split(";", -1));

    assertThat(queries.selectCells("SELECT v FROM t WHERE " + condition)).isEqualTo(expected);
    assertThat(queries.selectCells("SELECT v FROM t WHERE (" + condition + ") IS TRUE"))
        .isEqualTo(expected);
  }

  @Test
  void keyEqualityWithALiteralIsALookup() {
    queries.setCells("17", "017", "18");

    assertThat(queries.selectCells("SELECT v FROM t WHERE id = 17 OR id IN (18, 19)"))
        .isEqualTo("17;18");
    assertThat(queries.selectCells("SELECT v FROM t WHERE id = 017")).isEqualTo("017");
    assertThat(queries.selectCells("SELECT v FROM t WHERE id = ANY (ARRAY[17])")).isEqualTo("17");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          timestamptz | 2026-07-31 10:00:00 BST | 2026-07-31 05:00:00-04
          timestamptz | 2026-07-31 23:30:00 PST | 2026-08-01 03:30:00-04
          timestamptz | 1800-01-01T00:00:00Z    | 1799-12-31 19:03:58-04:56:02
          timestamptz | 0044-03-15 10:00:00 BC  | 0044-03-15 10:00:00-04:56:02 BC
          date        | 0044-03-15 BC           | 0044-03-15 BC
          date        | 20266-01-31             | 20266-01-31
          timestamp   | Infinity                | infinity
          uuid        | A0EEBC999C0B4EF8BB6D6BB9BD380A11 | a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11
          """)
  void cellAndConstantHaveTheSameValue(String type, String text, String expected) {
    queries.setCells(text);

    for (String value : new String[] {"v::%s", "v::%s::text", "max('" + text + "'::%s)"}) {
      assertThat(queries.selectCells("SELECT " + value.formatted(type) + " FROM t"))
          .isEqualTo(expected);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          INVALID_DATETIME_FORMAT     | 12/11/26               | v::date
          INVALID_DATETIME_FORMAT     | 12/11/26               | string_to_array(v, ',')::date[]
          INVALID_DATETIME_FORMAT     | 2026-01-31 10:00:00 PM | v::timestamp
          INVALID_DATETIME_FORMAT     | 11:30:00 PM            | v::time
          INVALID_DATETIME_FORMAT     | 10:00:00 3 days        | v::interval
          DATETIME_FIELD_OVERFLOW     | 0000-01-01             | v::date
          INVALID_TEXT_REPRESENTATION | 1_500                  | v::numeric
          INVALID_TEXT_REPRESENTATION | 1_500                  | v::numeric(10, 2)
          INVALID_TEXT_REPRESENTATION | 1_500                  | v::float8
          INVALID_TEXT_REPRESENTATION | 1.5                    | string_to_array(v, ',')::int[]
          INVALID_TEXT_REPRESENTATION | 1-1-1-1-1              | v::uuid
          FEATURE_NOT_SUPPORTED       | 2026-01-31             | to_char(v::date, 'SSSS')
          FEATURE_NOT_SUPPORTED       | infinity               | v::date - date '2026-01-31'
          FEATURE_NOT_SUPPORTED       | 0044-03-15 BC          | extract(year FROM v::timestamptz)
          DATATYPE_MISMATCH           | a | (WITH RECURSIVE r(n) AS (SELECT 1 UNION ALL SELECT n * 1.5 FROM r WHERE n < 3) SELECT max(n) FROM r)
          INVALID_DATETIME_FORMAT     | infinity               | to_date(v, 'YYYY-MM-DD')
          INVALID_DATETIME_FORMAT     | Epoch                  | to_timestamp(v, 'YYYY-MM-DD')
          INVALID_PARAMETER_VALUE     | a,b                    | split_part(v, ',', 0)
          FEATURE_NOT_SUPPORTED       | baac                   | regexp_replace(v, 'a*', 'X', 'g')
          FEATURE_NOT_SUPPORTED       | a                      | (floor(random() * 3), v) <= (1, 'a')
          FEATURE_NOT_SUPPORTED       | a                      | max(CASE v WHEN 'a' THEN 1.5 ELSE 2.25 END)::text
          NUMERIC_VALUE_OUT_OF_RANGE  | a | (SELECT variance(n) FROM (VALUES (1e15), (1)) s(n))
          FEATURE_NOT_SUPPORTED       | a | (WITH RECURSIVE s AS (SELECT * FROM t), t AS (SELECT 1) SELECT count(*) FROM s)
          AMBIGUOUS_COLUMN            | a | EXISTS (SELECT 1 FROM (SELECT 'b' AS "V") s WHERE "V" = v)
          """)
  void refusesWhatItWouldHaveToGuess(SqlState expectedState, String cell, String value) {
    queries.setCells(cell);

    queries.assertFailure("SELECT " + value + " FROM t", expectedState);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '@',
      quoteCharacter = '`',
      textBlock =
          """
          SELECT count(*) FROM t, unnest(string_to_array(repeat('x,', v::int % 5) || 'y', ',')) WITH ORDINALITY u(e, n) WHERE e = 'y' AND n = v::int % 5 + 1 @ 500
          SELECT count(*) FROM t, generate_series(v::int, 0, -2) WITH ORDINALITY u(e, n) WHERE e = v::int AND n = 1 @ 500
          WITH s AS (SELECT id FROM t ORDER BY random() LIMIT 100) SELECT count(*) FROM s a JOIN s b USING (id) @ 100
          WITH s AS (SELECT random() r) SELECT count(DISTINCT (SELECT r FROM s WHERE t.v IS NOT NULL)) FROM t @ 1
          SELECT count(CASE floor(random() * 2)::int WHEN 0 THEN 'a' WHEN 1 THEN v END) FROM t @ 500
          SELECT count(*) FROM t WHERE floor(random() * 2)::int IN (0, 1) @ 500
          SELECT count(*) FROM t WHERE nullif(floor(random() * 2), 0) = 0 @ 0
          WITH RECURSIVE r AS (SELECT 1 AS n UNION ALL SELECT 2.5) SELECT sum(n) FROM r @ 3.5
          SELECT (SELECT sum(n) FROM (SELECT o.v::int AS n FROM t) s) FROM t o WHERE id IN (1, 2) ORDER BY 1 @ 500;1000
          SELECT percentile_disc(0.07) WITHIN GROUP (ORDER BY n) FROM generate_series(1, 100) n @ 8
          SELECT variance(100000000000000000 + n) FROM generate_series(1, 4) n @ 1.6666666666666667
          SELECT stddev_pop(-100000000000000000.5 + n * 0.000000000002) FROM generate_series(1, 2) n @ 0.000000000001
          SELECT var_pop(DISTINCT 100000000000000000 + v::int % 2) FROM t @ 0.25
          SELECT timestamptz '2026-03-09 03:30' - interval '1 day 2 hours' @ 2026-03-08 00:30:00-05
          SELECT regexp_replace('a-' || chr(233) || '_1', '\\W', '', 'g') = 'a' || chr(233) || '_1' @ t
          SELECT regexp_replace('a-_' || chr(233), '[\\W_]', '', 'g') = 'a' || chr(233) @ t
          SELECT length(regexp_replace('a ' || chr(233) || chr(7) || chr(133), '[^[:print:]]', '', 'g')) @ 3
          SELECT length(regexp_replace('a_ ' || chr(191) || chr(233) || chr(133), '[[:punct:][:cntrl:]]', '', 'g')) @ 3
          SELECT length(regexp_replace(chr(953) || chr(2306) || chr(769), '\\W', '', 'gi')) @ 2
          SELECT date_trunc('hour', timestamptz '2026-11-01 01:30-04') @ 2026-11-01 01:00:00-04
          SELECT date_trunc('minute', timestamptz '2026-11-01 01:30:20-05') @ 2026-11-01 01:30:00-05
          SELECT date_trunc('hour', timestamptz 'infinity') @ infinity
          SELECT (SELECT count(*) + (SELECT count(*) FROM t c WHERE c.v = a.v) FROM t b WHERE b.v < a.v) FROM t a WHERE id IN (0, 1) ORDER BY 1 @ 1;2
          SELECT (SELECT count(*) FROM t b WHERE b.v < a.v HAVING count(*) >= (SELECT count(*) FROM t c WHERE c.v = a.v)) FROM t a WHERE id IN (0, 1) ORDER BY 1 @ 1;null
          SELECT count(*) > 0 FROM t WHERE random() BETWEEN 0.6 AND 0.4 @ t
          SELECT sum(random()) = sum(random()) FROM t @ f
          SELECT count(*) FROM t WHERE substr('abc', (floor(random() * 2) * 4 - 2)::int) NOT IN ('abc', 'bc') @ 0
          SELECT count(*) FROM (SELECT floor(random() * 2) + 1 FROM t GROUP BY floor(random() * 2)) s @ 2
          SELECT reverse('ae' || chr(769)) = chr(769) || 'ea' @ t
          SELECT split_part('a', '', NULL) @ null
          SELECT string_agg(v, NULL ORDER BY v) FROM t WHERE id IN (1, 2) @ 12
          SELECT regexp_replace('a b', '^| +', '_', 'g') || regexp_replace(' c ', ' *', '', 'g') @ _a_bc
          SELECT ascii(upper(chr(223))) @ 223
          SELECT to_char(date 'infinity', 'YYYY') @ null
          SELECT make_date(-44, 3, 15) @ 0044-03-15 BC
          SELECT -v::int AS "V" FROM t ORDER BY v LIMIT 1 @ 0
          SELECT string_to_array(nullif(v, v), ',') || string_to_array(nullif(v, v), ',') FROM t LIMIT 1 @ null
          """)
  void queryHasTheResultOfPostgres(String query, String expected) {
    queries.setCells(IntStream.range(0, 500).mapToObj(Integer::toString).toArray(String[]::new));

    assertThat(queries.selectCells(query)).isEqualTo(expected);
  }

  /** Each query has one column, and the table has the cells 1 and 2.50. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '@',
      quoteCharacter = '`',
      textBlock =
          """
          SELECT unnest('{7.10, 3}'::numeric[]) @ 3;7.10
          SELECT k * 2.0 + 1 FROM unnest('{7.10, 3}'::numeric[]) WITH ORDINALITY u(k) @ 7.0;15.200
          SELECT (ARRAY[7.10, 3])[length(v) / 3 + 1] FROM t @ 3;7.10
          VALUES (1), (2.50), (0.125) @ 0.125;1;2.50
          SELECT 1.50 UNION SELECT 2 UNION SELECT 2 UNION ALL SELECT 0.125 @ 0.125;1.50;2
          SELECT count(*) * 1.5 * 1.0 FROM (SELECT 1.50 UNION SELECT 1.5) s @ 1.50
          SELECT CASE v WHEN '1' THEN 7 ELSE 0.120 END FROM t @ 0.120;7
          SELECT DISTINCT coalesce(nullif(v, '1')::numeric, 0.000) FROM t @ 0.000;2.50
          SELECT greatest(v::numeric, 2.0) + 1 FROM t GROUP BY v::numeric @ 3.0;3.50
          SELECT k FROM unnest('{7.10, 7.10, 3}'::numeric[]) k GROUP BY k @ 3;7.10
          SELECT sum(CASE v WHEN '1' THEN 1.5 WHEN '3' THEN 0.125 ELSE 0.50 END) FROM t @ 2.00
          SELECT (SELECT CASE b.v WHEN '1' THEN 7 ELSE 0.120 END FROM t b WHERE b.v = t.v) FROM t @ 0.120;7
          SELECT round(1.5, length(v)) FROM t @ 1.5;1.5000
          SELECT ceiling(v::numeric(5, 2)) FROM t @ 1;3
          SELECT 1E+3 @ 1000
          """)
  void numericHasTheDigitsOfPostgres(String query, String expected) {
    queries.setCells("1", "2.50");

    assertThat(queries.selectCells(query).split(";", -1))
        .containsExactlyInAnyOrder(expected.split(";", -1));
    assertThat(queries.selectCells("SELECT n::text FROM (" + query + ") s(n) ORDER BY s.n"))
        .isEqualTo(expected);
  }
}
