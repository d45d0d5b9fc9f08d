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

The engine can combine the rows of several filtered vectors after it. It first omitted other sources of text, and the engine's planning. Added resident memory, on new
nodes of 900 MiB:

| Query | Before, MB | After | Remedy |
|---|--:|---|---|
| An uncorrelated subquery of 200 KB, concatenated with each row | 394 | 7; 53200 | The block's condition counts it like a column |
| A window's text, likewise | 402 | 4; 53200 | A condition in `QUALIFY` |
| 90 copies of an aggregate of 4 MB | 369 | 29; 53200 | A condition in `HAVING` |
| 6,000 computed columns | 1,067 | 73; 53200 | 8 KB are reserved for each parenthesis and comma |
| `IN` with 20,000 numbers | 263 | 10; it succeeds | The list is one literal, which the engine splits |

Wrong guess: that the vectors of many expressions were the cause, and that the block's condition could count them. It saved nothing (1,092 MB), because the engine takes
the memory before the first row, in proportion to the length of the statement. A correlated subquery in a condition would run for rows that the other conditions
remove, and could fail for them, so a Java function counts its results instead.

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

### Scans and numbers

`QueryBenchmark`'s table on eight nodes that shared four cores. The figures are the nodes' CPU time in ns per row, over five to ten warm runs.

| | Parallel `COPY` of five columns | Sum by state |
|---|--:|--:|
| Before | 880 to 1,090 | 266 to 279 |
| Dictionaries are decoded once; rows and vectors are filled by batch | 430 to 570 | 211 to 278 |
| ... and Java parses short numbers | | 175 to 225 |

The second line's changes were measured together. By their shares of the profiles, the shards' part fell from 420 to 200 ns, and the sessions' from 310 to 140.
Each page had verified the blocks of the whole dictionary again, and a column of distinct values never reached the decoder's fast path, because its
codes start at 1 and not at a multiple of 32. Eight nodes on four cores need about ten runs before their compilers are idle; until then the new code seemed slower than the old.

### Point requests

A prepared `SELECT`, `UPDATE` or `DELETE` whose `WHERE` equates the key with parameters keeps its plan from its second execution on. A general cache of bound
plans was not built, because binding folds the parameters' values into filters and casts.

Two clusters of three nodes ran on the same four busy cores, and 48 connections alternated between them in slots of 1.5 s, with skewed keys. Medians and ranges of 11 slots in the first line and of 21 in
the second, in thousands per second, with the nodes' CPU µs per request:

| | Reads at `703d3f02` | Reads | Writes at `703d3f02` | Writes |
|---|---|---|---|---|
| Retained plans | 10.3 (8.2-11.2); 267 | 8.6 (7.7-10.1); 327 | 5.5 (2.8-6.7); 551 | 5.6 (3.5-7.6); 554 |
| **... and no prefetching after a few page faults** | 13.3 (10.8-15.3); 217 | **14.3 (10.9-16.1); 196** | 6.3 (3.6-8.2); 470 | **6.2 (3.3-8.1); 472** |

Binding was the wrong suspect for most of the loss. One major fault, of which an idle JVM has a few, sent every read through a prefetching thread for ten
seconds. That now takes 32 faults.

## Checks

With all of the above: 10,000 random queries (seed 73019) had no difference from PostgreSQL and no refusal. Spark 4.1.2 read the 10 million rows in 16 tasks, and its
counts equalled those of a `GROUP BY`. Scripts that use psycopg, asyncpg, SQLAlchemy, pandas, Polars and JDBC's metadata passed their 40 checks, and three scripts for the
protocol's earlier bugs passed. On 16 cores, the four `GROUP BY` queries were 2.1 to 10 times as fast as PostgreSQL with 15 workers.

## Missed goals

[parallel-reads.md](parallel-reads.md) has later figures, and corrects this estimate.

**A parallel read is 1.1 times as fast as PostgreSQL's with `COPY`, and 0.85 times through a `ResultSet`, not twice as fast.** On four cores, PostgreSQL and the client
together take 570 ns per row of `COPY`, so the goal is 285. The client takes 70, and the nodes 470:

| Step | ns per row |
|---|--:|
| The shard gathers five cells from its dictionaries, mostly in cache misses | 100 |
| It decodes the dictionaries, and reads the codes | 95 |
| The session locates, checks and transposes the cells | 110 |
| Two hops through sockets, and their threads' wake-ups | 120 |
| Collector and compiler | 45 |

PostgreSQL stores rows and has one hop. Even a shard that encoded the wire's rows for a session on its own node would need the first two lines, half of the third and half of the fourth,
about 310 ns. A format by column that sends each dictionary once would avoid the first and third lines, but no PostgreSQL client reads it.

For groups with few distinct codes, a shard could count the codes and send each combination once, with a weight.
