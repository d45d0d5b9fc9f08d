# Queries in an embedded engine

## Problem

Analysts' tools need sorting, grouping, expressions and `pg_catalog`. DuckDB executes these, but its semantics differ from
PostgreSQL's, and its table functions get no filters.

## Options

These were decided by their semantics, not by measurement.

| Option | Result |
|---|---|
| Pass the user's text to DuckDB | Rejected: `'1.5'::int` is 2, `substring` counts differently, nothing reaches the shards, and every built-in is callable |
| Rewrite JSqlParser's tree | Rejected: it does not parse all of the clients' catalog queries |
| Rewrite DuckDB's JSON syntax tree | Not built. It is private to one release, and a point read would have to load the engine |
| One parser and binder that generate DuckDB's SQL | Chosen. It replaces the templates of [sql-parsing.md](sql-parsing.md). The same binding gives parameter types, filters and fragments |

## What testing found

- The driver's `nextChunk` returns false after an error: a division by zero ended 4 million rows at 2,637,824 without an exception.
  `Execution` calls the driver's package-private check by reflection. `ResultSet` took 8.1 s instead of 1.5 s for 10 million cells.
- `memory_limit` does not cover an expression's values. `repeat(n, 2000000000)` took a node of 1 GiB to 6.2 GB. The functions that
  multiply a length now have their own limit. A query with very many wide expressions is still unbounded.
- `error()` is volatile, so a checked cast was refused in a window's `ORDER BY`. A Java function raises these errors.

## Next steps

- Nothing has been timed, including point reads, which are now bound on each execution.
- Transactions over several shards. Statements already produce conditional row changes; only `ChangeSet` refuses a second partition
  key. The commit needs prepared writes in the shards' logs, ordered against a pass's markers, a backup's cut and a change cursor.
- Lookups by a non-key column still ask every shard.
