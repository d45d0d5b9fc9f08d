package dev.fdrepair.distribution.sql;

import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Generates the tables {@code claims} and {@code states}, and queries with one right result. */
final class RandomQueries {
  private static final List<String> STATES = List.of("MA", "NH", "TX", "ma", "", "N_");
  private static final List<String> NAMES =
      List.of(
          "Smith", "Smyth", "O'Neil", " Lee ", "50%", "a\\b", "li", "\u65e5\u672c", "x,\"y\"", "");

  private static final List<String> TAGS = List.of("a,b", "MA", "", "li,,MA", "b");
  private static final List<String> EXTREME_TIMES =
      List.of(
          "infinity",
          "-Infinity",
          "0001-01-01",
          "9999-12-31 23:59:59.999999",
          "20266-01-31",
          "0044-03-15 10:00:00 BC",
          "1800-01-01T00:00:00Z",
          "2026-03-08 02:30:00",
          "2026-11-01 01:30:00",
          "2026-07-31 23:30:00 PST",
          "2026-01-31T23:30:00+05:30");
  private static final List<String> DIRTY_CELLS =
      List.of(
          "7",
          "007",
          "2.50",
          " 7",
          "1_500",
          "1e30",
          "-1e-30",
          "3.0000000000000000000001",
          "NaN",
          "N/A",
          "",
          "12/11/26",
          "2026-03-01",
          "2026-02-01T10:00:00",
          "2026-02-01 10:00:00 PM",
          "infinity",
          "t",
          "FALSE",
          "Yes",
          "0");

  /**
   * PostgreSQL compares no text with another type. These are the documented values of the column
   * dirty in such a comparison, by the comment that marks it.
   */
  private static final Map<String, String> DIRTY_VALUES =
      Map.of(
          "/*number*/c.dirty",
          "CASE WHEN c.dirty ~ '^[-+]?[0-9.]+(e-?[0-9]+)?$' THEN c.dirty::numeric END",
          "/*time*/c.dirty",
          "CASE WHEN c.dirty ~ '^([0-9]{4}-..-..(T..:..:..)?|infinity)$' THEN c.dirty::timestamp END",
          "/*boolean*/c.dirty",
          "CASE WHEN c.dirty ~* '^(t|false|yes|0)$' THEN c.dirty::boolean END");

  /**
   * A {letter} in a template is an expression of the type with that letter. {k} is a numeric whose
   * digits are compared.
   */
  private static final Map<Character, List<String>> LEAVES =
      Map.of(
          't',
              List.of(
                  "c.id",
                  "c.name",
                  "c.state",
                  "c.day",
                  "c.amount",
                  "c.name",
                  "c.state",
                  "'Smith'::text",
                  "'MA'::text",
                  "'m'::text"),
          'i',
              List.of(
                  "c.units::int",
                  "c.id::bigint",
                  "length(c.name)",
                  "c.units::int",
                  "3",
                  "(-7)",
                  "40"),
          'n',
              List.of(
                  "c.amount::numeric",
                  "c.amount::numeric",
                  "CAST(c.units AS numeric)",
                  "2.5",
                  "100.25",
                  "c.amount::numeric(10, 1)"),
          'k', List.of("1.50", "7.0", "0.125", "c.units::int", "c.amount::numeric(10, 2)"),
          'x', List.of("c.until::timestamp", "c.until::date::timestamp", "timestamp '0001-01-01'"),
          'z', List.of("c.until::timestamptz", "c.day::timestamptz", "timestamptz '-infinity'"),
          'l',
              List.of(
                  "string_to_array(c.\"Tags\", ',')",
                  "string_to_array(\"Tags\", ',')",
                  "NULL::text[]"),
          'd', List.of("c.day::date", "c.day::date", "date '2026-03-01'"),
          'b',
              List.of(
                  "c.state = 'MA'",
                  "c.state <> 'TX'",
                  "c.state IN ('NH', 'ma', NULL)",
                  "c.name NOT IN ('li', '')",
                  "c.name IS NULL",
                  "c.id < '0100'",
                  "c.day BETWEEN '2026-02' AND '2026-05'",
                  "c.id IN ('0007', '0008', '0200')",
                  "c.name = ANY (ARRAY['li', 'Smith'])",
                  "/*number*/c.dirty > 3",
                  "/*number*/c.dirty NOT IN (7, 2.5)",
                  "/*time*/c.dirty < date '2026-03-01'",
                  "/*boolean*/c.dirty <> true",
                  "C.Name <> \"Tags\"",
                  "c.amount IS NOT NULL"));

  private static final Map<Character, List<String>> OPERATORS =
      Map.of(
          't',
              List.of(
                  "lower({t})",
                  "upper({t})",
                  "trim({t})",
                  "({t} || {t})",
                  "({t} || {i})",
                  "substr({t}, {i}::int)",
                  "substring({t} FROM {i}::int FOR 3)",
                  "left({t}, {i}::int)",
                  "right({t}, 2)",
                  "coalesce({t}, {t})",
                  "nullif({t}, {t})",
                  "replace({t}, 'm', 'mm')",
                  "concat({t}, {i}, {b})",
                  "split_part({t}, '-', 2)",
                  "lpad({t}, 6, '*')",
                  "CASE WHEN {b} THEN {t} ELSE {t} END",
                  "{i}::text",
                  "{d}::text",
                  "greatest({t}, {t})",
                  "to_char({d}, 'YYYY-MM')",
                  "regexp_replace({t}, '[aeiou]', '_', 'g')",
                  "round({n}, 1)::text",
                  "{k}::text",
                  "reverse({t})",
                  "md5({t})",
                  "{x}::text",
                  "{z}::text",
                  "{l}::text",
                  "({l})[2]",
                  "array_to_string({l}, '/')",
                  "ltrim({t}, '0')"),
          'k',
              List.of(
                  "({k} + {k})",
                  "({k} * {k})",
                  "abs({k})",
                  "coalesce({k}, {k})",
                  "greatest({k}, {k})",
                  "nullif({k}, 7)",
                  "(ARRAY[{k}, {k}])[length(c.state)]",
                  "CASE WHEN {b} THEN {k} ELSE {k} END"),
          'x',
              List.of(
                  "({x} + interval '1 month')",
                  "date_trunc('month', {x})",
                  "least({x}, {x})",
                  "({z} AT TIME ZONE 'UTC')"),
          'z',
              List.of(
                  "({z} - interval '1 day 2 hours')", "coalesce({z}, {z})", "greatest({z}, {z})"),
          'l', List.of("({l} || {l})", "coalesce({l}, {l})", "ARRAY[{t}, {t}]"),
          'i',
              List.of(
                  "({i} + {i})",
                  "({i} - {i})",
                  "({i}::bigint * {i})",
                  "({i} / 7)",
                  "({i} % 5)",
                  "abs({i})",
                  "(-{i})",
                  "length({t})",
                  "position('m' IN {t})",
                  "coalesce({i}, 0)",
                  "{n}::bigint",
                  "({d} - {d})",
                  "CASE {t} WHEN 'MA' THEN {i} WHEN 'li' THEN 1 END",
                  "least({i}, {i})",
                  "({b})::int",
                  "(SELECT count(*) FROM states s WHERE s.state = c.state)",
                  "(SELECT count(*) + (SELECT count(*) FROM states r WHERE r.rate = c.units) FROM states s WHERE s.state = c.state)",
                  "(SELECT max(rate::int) FROM states)"),
          'n',
              List.of(
                  "({n} + {n})",
                  "({n} - {i})",
                  "({n} * {i})",
                  "({n} * 1.05)",
                  "({n} / 4)",
                  "round({n}, 1)",
                  "round({n})",
                  "abs({n})",
                  "floor({n})",
                  "trunc({n}, 1)",
                  "coalesce({n}, {i})",
                  "extract(month FROM {d})",
                  "CASE WHEN {b} THEN {n} ELSE 0 END",
                  "({n} % 3)"),
          'd',
              List.of(
                  "({d} + 3)",
                  "date_trunc('month', {d})::date",
                  "({d} - interval '1 month')::date",
                  "coalesce({d}, {d})"),
          'b',
              List.of(
                  "({b} AND {b})",
                  "({b} OR {b})",
                  "(NOT {b})",
                  "({t} = {t})",
                  "({t} < {t})",
                  "({t} >= {t})",
                  "({i} > {i})",
                  "({i} = {i})",
                  "({n} <= {n})",
                  "({n} > {i})",
                  "({d} < {d})",
                  "({x} < {x})",
                  "({z} >= {z})",
                  "(/*number*/c.dirty <= {n})",
                  "({i} = /*number*/c.dirty)",
                  "(/*time*/c.dirty > {x})",
                  "(/*boolean*/c.dirty = ({b}))",
                  "({t} = ANY ({l}))",
                  "({t} <> ALL ({l}))",
                  "({l} && {l})",
                  "({l} @> {l})",
                  "({t} LIKE 'Sm_th%')",
                  "({t} ILIKE '%m%')",
                  "({t} NOT LIKE '%\\%')",
                  "({t} LIKE '_!_' ESCAPE '!')",
                  "({t} ~ '^[A-Z]')",
                  "({t} IS DISTINCT FROM {t})",
                  "({i} IS NULL)",
                  "({i} BETWEEN 2 AND {i})",
                  "({i} IN (1, 3, {i}))",
                  "(({b}) IS NOT TRUE)",
                  "({t} IN (SELECT state FROM states WHERE region <> 'south'))",
                  "({t} NOT IN (SELECT region FROM states))",
                  "EXISTS (SELECT 1 FROM states s WHERE s.state = c.state AND s.rate::int > 2)",
                  "({n} > (SELECT avg(amount::numeric) FROM claims))",
                  "(({t}, {i}) > ('MA', 3))",
                  "({i} < ALL (SELECT rate::int FROM states))"));

  private static final List<String> AGGREGATES =
      List.of(
          "count(*)",
          "count({t})",
          "count(DISTINCT {t})",
          "sum({i})",
          "sum({n})",
          "sum({k})::text",
          "avg({n})",
          "avg({i})",
          "min({t})",
          "max({n})",
          "max({d})",
          "min({z})",
          "max({x})",
          "stddev({i})",
          "percentile_disc(0.28) WITHIN GROUP (ORDER BY {t})",
          "sum(DISTINCT {i})",
          "count(*) FILTER (WHERE {b})",
          "bool_or({b})",
          "string_agg({t}, ',' ORDER BY c.id)",
          "max({i}) - min({i})",
          "sum(c.amount::float8)");

  /** {a} is an aggregate, {v} a value of any type, and {o} a direction. */
  private static final List<String> QUERIES =
      List.of(
          "SELECT c.id, {v}, {v} FROM claims c WHERE {b}",
          "SELECT c.id, {v} FROM claims c WHERE {b} AND {b} ORDER BY {v} {o}, c.id LIMIT 7 OFFSET 2",
          "SELECT {v} AS v, {v} FROM claims c ORDER BY v {o}, 2 {o} LIMIT 20",
          "SELECT DISTINCT {v}, {v} FROM claims c WHERE {b} ORDER BY 1 {o}, 2",
          "SELECT DISTINCT ON (c.state) c.state, c.id FROM claims c WHERE {b} ORDER BY c.state, {v} {o}, c.id",
          "SELECT {a}, {a} FROM claims c WHERE {b}",
          "SELECT {v}, {a}, {a} FROM claims c WHERE {b} GROUP BY 1",
          "SELECT upper(c.state), {v} AS v, {a} FROM claims c GROUP BY c.state, v HAVING count(*) > 3 ORDER BY c.state {o}, v LIMIT 9",
          "SELECT count(*), max(v) FROM (SELECT {n} AS v FROM claims c WHERE {b}) t WHERE v > 10",
          "SELECT n, count(*) FROM (SELECT {v}, count(*) AS n FROM claims c GROUP BY 1) t GROUP BY n",
          "SELECT s.region, {a} FROM claims c JOIN states s ON s.state = c.state WHERE {b} GROUP BY s.region",
          "SELECT c.id, s.region, {v} FROM claims c LEFT JOIN states s ON s.state = c.state AND {b} AND s.rate > '1' WHERE s.rate IS NULL OR {b}",
          "SELECT s.state, count(c.id) FROM states s LEFT JOIN claims c ON c.state = s.state AND {b} GROUP BY s.state",
          "SELECT {t} FROM claims c WHERE {b} UNION SELECT region FROM states",
          "SELECT c.id, rank() OVER (PARTITION BY c.state ORDER BY {v} {o}), sum({i}) OVER (ORDER BY c.id) FROM claims c WHERE {b}");

  private static final Pattern PLACEHOLDER = Pattern.compile("\\{(\\w)}");

  private final Random random;

  RandomQueries(long seed) {
    random = new Random(seed);
  }

  /** Returns the CSV of id, name, state, day, amount, units, "Tags", until and dirty. */
  String generateClaims(int rowCount) {
    var csv = new StringBuilder();
    for (int row = 0; row < rowCount; row++) {
      csv.append("%04d".formatted(row));
      for (String cell :
          List.of(
              choose(NAMES),
              choose(STATES),
              LocalDate.of(2026, 1, 1).plusDays(random.nextInt(200)).toString(),
              BigDecimal.valueOf(random.nextInt(-5_000, 100_000), random.nextInt(3))
                  .toPlainString(),
              Integer.toString(random.nextInt(-3, 12)),
              choose(TAGS),
              choose(EXTREME_TIMES),
              choose(DIRTY_CELLS))) {
        csv.append(random.nextInt(10) == 0 ? "," : ",\"" + cell.replace("\"", "\"\"") + "\"");
      }
      csv.append('\n');
    }
    return csv.toString();
  }

  String generateQuery() {
    return expand(choose(QUERIES), 3);
  }

  /** Returns the query that PostgreSQL runs in place of {@code query}. */
  static String replaceDirtyCells(String query) {
    for (Map.Entry<String, String> value : DIRTY_VALUES.entrySet()) {
      query = query.replace(value.getKey(), value.getValue());
    }
    return query;
  }

  private String expand(String template, int depth) {
    return PLACEHOLDER
        .matcher(template)
        .replaceAll(match -> Matcher.quoteReplacement(generate(match.group(1).charAt(0), depth)));
  }

  private String generate(char type, int depth) {
    return switch (type) {
      case 'o' -> choose(List.of("", "DESC", "NULLS FIRST", "DESC NULLS LAST"));
      case 'a' -> expand(choose(AGGREGATES), depth - 1);
      // A bare integer would be a position in ORDER BY.
      case 'v' ->
          expand(
              choose(List.of("{t}", "{t}", "({i} + 0)", "({n} + 0)", "{d}", "({b})", "{x}", "{z}")),
              depth - 1);
      default ->
          depth == 0 || random.nextInt(3) == 0
              ? "(" + choose(LEAVES.get(type)) + ")"
              : expand(choose(OPERATORS.get(type)), depth - 1);
    };
  }

  private String choose(List<String> alternatives) {
    return alternatives.get(random.nextInt(alternatives.size()));
  }
}
