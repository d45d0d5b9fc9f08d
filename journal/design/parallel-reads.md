# Parallel reads through SQL

## Problem

A parallel read of five columns of 10 million rows should be twice as fast as PostgreSQL's on the same 16 cores. It was 1.1 times as fast with `COPY`, and 0.85 times
through pgjdbc's `ResultSet`. [sql-engine.md](sql-engine.md#missed-goals) estimated a floor of 310 ns of the nodes' CPU time per row, against the 215 that the goal needs.
**That estimate was wrong:** it took the cost of each step for that of the hardware. The nodes now take 210 ns.

All figures are of `QueryBenchmark`'s table on eight nodes. The machine was busy, and PostgreSQL's own CPU time varied from 430 to 600 ns per row between runs.

## Where the time went

Shares of a CPU profile of four nodes during `COPY`, scaled to the measured total, in ns per row:

| Step | Before | After | Change |
|---|--:|--:|---|
| Read the codes, and decode the dictionaries | 65 | 46 | Four blocks per call |
| Gather the cells | 80 | 35 | Slots |
| Verify the blocks that were read | 3 | 3 | None. It was already once per block |
| Locate, check and transpose the cells | 70 | 28 | One loop |
| Send: the kernel, copies and wake-ups | 80 | 32 | Writes of 512 KiB |
| The rest: pages, the hop, the log of keys, collector, compiler, heartbeats | 127 | 66 | Fewer hops, and a longer warm-up |
| **The nodes** | **425** | **210** | |
| The client | 70 | 75 | |

The two columns had about 10 and 90 warm-up runs. After 10 to 30 runs, the compilers of eight JVMs still take 15 to 35 ns per row, because code that runs once per page
needs that long to become hot. That much of the gain is not the code's.

## Changes

| Change | Its own figure |
|---|---|
| **Slots.** A decoded entry lies in a fixed slot of 8 or 16 bytes, and a longer one in an overflow list. Offsets and bytes were two dependent cache misses | A microbenchmark with 48 dictionaries of 240,000 entries: from 39-58 to 8-16 ns per cell. With 2,500 entries: from 5 to 1.5-3 |
| **One transposing loop** with a cursor per column. It overwrites each header with a neutral byte, so one search of the whole batch replaces a search per cell | From 70 to 28 ns per row. One flat loop instead of one per row: from 32 to 18-26 in a microbenchmark |
| **Writes of 512 KiB** after the first 64 KiB, if the SQL pool has room. A write costs about 50 µs of wake-ups in a virtual machine | From 80 to 32 ns per row. The client's kernel time rose by about 5 |
| **Four dictionary blocks per call** | The setup fell from about 14 to 9 ns per row, by the profiles |
| **`fdrepair.locate_split`** | Not isolated. The benchmark's round robin had already put many splits on their leaders. Its purpose is that the examples no longer send a whole table through one node |

A page is still released only after its blocks have been verified again.

## What did not help

| Attempt, in a microbenchmark | Result |
|---|---|
| Touch the offsets and bytes before copying them | 39-42 against 39-58 ns per cell |
| `System.arraycopy` of 16 bytes instead of two words | 36 to 76 against 18 to 26 ns per row |
| Locate all cells first, by column or in a queue | 19 to 27 ns per row |
| Mask the symbol index, to remove two bounds checks | 1.95 against 1.55 ns per symbol |
| Decode symbols in two loops | 1.42 against 1.55 ns; not kept for 1% of the total |

## What the client allows

`bench/replay_server.py` answers from memory. On 16 cores, in seconds, as the medians of alternating runs:

| Client | fdrepair | PostgreSQL | Replay | Factor | Factor of the replay |
|---|--:|--:|--:|--:|--:|
| pgjdbc, `COPY`; 9 runs | 0.35 | 0.63 | 0.18 | 1.8 | 3.4 |
| pgjdbc, `ResultSet`; 5 runs | 0.89 | 1.14 | 0.80 | 1.3 | 1.4 |
| psycopg 3, `copy.rows()`; 3 runs | 3.15 | 3.53 | 3.28 | 1.1 | 1.1 |

A `ResultSet` takes 300 to 400 ns per row, and psycopg several µs. The replay server is in Python, and its latency per fetch counts. By CPU time alone, a server that
cost nothing would be 2.2 to 2.5 times as fast as PostgreSQL through a `ResultSet`, so the goal would leave it at most 80 ns per row, and the kernel takes 30 of those. Spark reads through a `ResultSet`, and was not timed.

## What stands in the way

**With `COPY`, four comparisons on 16 busy cores, of which the last figure predates some changes, gave 1.8, 1.8, 1.9 and 1.95.** By CPU time the factor is 1.8 to 1.9, and 2 needs 10 to 30 ns less. No method has more than a
tenth of the time. These were not built:

- The shard could write the protocol's rows from its slots. A microbenchmark gives 10 to 15 ns per row, in place of about 40. The shards would have to know
  PostgreSQL's formats, and a resumed scan needs the keys by column.
- A session could scan its own node's shard on its own thread, which would save about 25 ns of pages and wake-ups. It would bypass the scan's admission, priority and failover.

The first `COPY` of new nodes took 6.9 s against PostgreSQL's 2.3 s, on four cores beside a test, because their code was not yet compiled.

## Point reads

Three nodes of each release ran on the same four cores, and 48 pgjdbc connections alternated between them in slots of 1.5 s. Medians and ranges of 11 slots, in thousands per
second, with the nodes' CPU µs per request:

| | `703d3f02` | `6a9c1d18` |
|---|---|---|
| Reads | 9.4 (8.0-13.6); 343 | 9.9 (8.3-15.3); 324 |
| Writes | 4.7 (3.1-5.8); 624 | 5.1 (4.5-5.7); 573 |

On 16 busy cores, `AccessBenchmark` gave these ranges, over two runs of `703d3f02` and the first of two of `6a9c1d18`. The second fell to a tenth during a period in which other guests took
CPU time, and a later one agreed with the first.

| Thousands per second | `703d3f02` | `6a9c1d18` |
|---|---|---|
| Java client: reads; writes | 40-53; 18-21 | 49-51; 19-21 |
| pgjdbc: reads; writes | 26-29; 12-17 | 28; 12-16 |
| pgjdbc: rows of one scan | 700-970 | 1,140-1,490 |

Its `COPY FROM` of a million rows was slower: 8.7 to 10.6 s, against 6.1 and 7.2. The cause was not examined.

About 45% of a read's CPU time is in the kernel, mostly for the four wake-ups between the listener, the session and the RPC thread. No Java method has over 1%. Closing the gap to the Java
client would need a session that runs retained plans on the listener's thread, without blocking. It was not built.

## Checks

At `6a9c1d18`, 10,000 random queries (seed 584203) had no difference from PostgreSQL and no refusal. Spark 4.1.2 read the table in 16 tasks, and its counts equalled those of a `GROUP BY`.
A lookup sent two requests on 8 and on 64 simulated nodes. Simulator seeds 731001 to 731040 passed before a rebase onto the predicted dictionary offsets.

## On idle cores

Three new clusters at `10645981`, each with seven alternating runs after 60 that warmed it up. The medians of pgjdbc's `COPY` were 0.244, 0.256 and 0.237 s, and PostgreSQL's 0.539, 0.583 and 0.497 s:
2.2, 2.3 and 2.1 times as fast. The first run of each cluster took 0.99, 1.16 and 1.84 s, and PostgreSQL's 0.59, 0.64 and 0.46 s.
