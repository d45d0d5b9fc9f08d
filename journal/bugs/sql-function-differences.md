# Functions whose answers differed from PostgreSQL's

## Problem

The random queries use each function with ordinary arguments. 312 statements written by a model, with unusual ones, ran on both servers. These
gave another answer without an error, because the binder passed the arguments to DuckDB as they were:

| Expression | Answer | PostgreSQL's |
|---|---|---|
| `AT TIME ZONE 'UTC+5'` | East of Greenwich, although `SET TimeZone` had the right sign | West |
| `AT TIME ZONE 'BST'`, `'PST'`, `'CET'` | Bangladesh; regions with daylight saving time | Fixed offsets |
| `substring('Ann2' FROM '2')` | The text from the second character | The match of a pattern |
| `to_date('69', 'YY')` | 1969 | 2069 |
| `to_timestamp('12:30', 'HH:MI')` | Noon | After midnight |
| `date_trunc('century', ...)`, and `'millennium'` | 2000 | 2001 |
| `date_part('seconds', ...)`, and `'milliseconds'` | No fraction | A fraction |
| `regexp_replace` with `\0`, or the flag `n` | The match; `^` only at the start | Those characters; `^` on each line |
| `string_to_array` with `''` or NULL | Each had the other's result | |
| `ARRAY[1, NULL] @> ARRAY[NULL]` | True | False |
| The text of `interval '-1 day 2 hours'` | `-1 day 02:00:00` | `-1 days +02:00:00` |
| `string_agg(DISTINCT ...)` | Any order | Sorted, although its manual does not promise that |

## Decision

All of these now agree, and `queries.sql` compares each with PostgreSQL. The operand of `AT TIME ZONE` goes through the parser of the setting, so a name that
only DuckDB knows is refused. That includes the ambiguous `IST`.

asyncpg's `copy_from_query` with parameters failed, because it sends `quote_literal($1::"pg_catalog"."text")`. Its pool failed to release any connection, because
it sends `pg_advisory_unlock_all()` and `UNLISTEN *`. Both work now.

Four differences remain, and the manual lists them: RE2's choice among alternatives, mathematical functions in `double precision`, the digits of a time
beyond the sixth, and the default year of `to_date`. Each would need another implementation of the function.

The same SQLAlchemy ORM program, with eager loading, version counters, savepoints and bulk updates, gave the same rows on both servers with psycopg 2 and 3.
