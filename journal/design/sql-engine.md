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
  multiply a length now have their own limit.
- `error()` is volatile, so a checked cast was refused in a window's `ORDER BY`. A Java function raises these errors.

- Of 10,000 random queries (seed 4711), four differed from PostgreSQL: `sum(DISTINCT 3)` of no rows was 3, because a fragment without a
  key yields a row. The 400 queries of the regular test had not found it. After the fix, none of 10,000 (seed 90125) differed or was refused.

## The memory of expressions

On a node of 512 MiB, `string_agg`, `array_agg`, windows and recursion all stopped at `memory_limit`. What it misses is one vector of 2,048 computed values:
a literal of 300 KB concatenated with each row added 1,073 MB, and `string_to_array` of a joined cell 765 MB.

| Option | Result |
|---|---|
| Watch the resident memory, and cancel | The engine checks for a cancellation only between vectors |
| Smaller batches from the scan | Joins, sorts and `generate_series` yield full vectors again |
| A check around each expression | A grouped expression no longer matches its key. A check of a constant vector runs once, unless it is volatile, which a window's `ORDER BY` refuses |
| **One condition per block, which sums the lengths of the copied columns and constants** | Chosen. Both queries now fail with 53200 after adding under 5 MB. A simple block on one table has none |

It omits the text of scalar subqueries and aggregates, and the engine can combine the rows of several filtered vectors after it.

## Speed

`QueryBenchmark`, 10 million rows on four cores. The machine's load changed all times by up to twice between runs, so each cell has
PostgreSQL's time of the same run in parentheses. The first column includes opening the connections.

| Query | At first, s | After 1 and 2 | After 3 |
|---|--:|--:|--:|
| Count by state | 0.44 (0.69) | 0.27 (0.87) | 0.23 (0.63) |
| Sum by state | 3.95 (1.36) | 0.88 (1.49) | 0.63 (1.02) |
| Sum by month | 2.40 (2.25) | 2.03 (2.02) | 0.98 (2.10) |
| Parallel `COPY` | 3.13 (1.66) | 2.47 (1.84) | 2.93 (1.95) |

1. Short ASCII cells go straight into the engine's vectors, and stored rows into the socket's buffer, without an object per cell. Only this affects the first and last rows.
2. A short number is parsed as a 64-bit decimal. The 128-bit parser took most of the second row.
3. `extract` stays an integer: a round trip through `DECIMAL(38, 18)` took 440 ns per row. Two calls of `contains` replace a `GLOB`, which saves 43 ns.

The driver's new vectors are all NULL, so writing the cells without their validity bits returned only NULLs.

## Missed goals

- A parallel read takes 1.5 times as long as PostgreSQL's, not half as long. Of the nodes' 1.0 µs per row, a third decodes the segments' dictionaries, mostly
  in cache misses, and a tenth copies bytes into messages. An earlier guess, that objects per cell were the cause, explains only a quarter.
- Point requests through SQL are slower than at `703d3f02`: 14,200 to 19,000 reads/s against 18,100 to 20,100, and 8,900 to 9,800 writes/s against 10,100 to 11,200, in
  four alternating runs of `AccessBenchmark` on four busy cores. The Java client's rates overlap. Binding a statement on each execution has 15% of a node's
  Java samples, so a prepared statement should keep its plan.
- For groups with few distinct codes, a shard could count the codes and send each combination once, with a weight.
