# What the fixes of 0.3.1 cost each command

0.3.0 (`a7471cfe`) and `3d878d91` each had a new cluster of three nodes with 1.2 GB, and ran the same commands **at the same time** on the same four cores of a busy machine. So they met the same noise, and the times are several times those of an
idle machine. There were two rounds, not three. A cell has the CPU-seconds of the client and the nodes, which include their compilers.

| CPU-seconds | 1,000 rows: 0.3.0 | `3d878d91` | 500,000 rows: 0.3.0 | `3d878d91` |
|---|---|---|---|---|
| `cluster start`, the client only | 3.3, 2.5 | 3.0, 2.6 | 2.6, 3.7 | 2.8, 3.8 |
| `load` of CSV | 4.6, 7.1 | 4.1, 7.7 | 31.8, 42.4 | 33.4, 37.7 |
| `load` of Parquet | 4.0, 4.1 | 4.1, 4.5 | 26.5, 43.1 | 21.9, 42.4 |
| `load` into the filled table | 3.7, 6.4 | 3.9, 6.9 | 16.6, 24.2 | 17.1, 25.7 |
| `export` to CSV | 2.1, 2.6 | 2.1, 2.8 | 10.0, 11.0 | 10.4, 11.2 |
| `export` to Parquet | 4.0, 4.7 | 3.9, 4.6 | 13.3, 14.8 | 12.1, 14.9 |
| `get` | 1.4, 1.8 | 1.3, 2.0 | 1.6, 2.0 | 1.8, 2.0 |
| `put` | 1.3, 1.9 | 1.3, 1.4 | 1.4, 2.0 | 1.7, 2.4 |
| `check`, the first job | 8.3, 9.4 | 7.8, 9.6 | 51.2, 66.4 | 48.4, 61.5 |
| `repair --dry-run` | | | 18.7, 18.5 | 21.4, 21.2 |
| `repair --full` | 5.2, 7.0 | 5.2, 6.9 | 15.1, 17.1 | 16.2, 17.9 |
| `verify` | 2.9, 3.5 | 2.7, 2.9 | 16.3, 18.1 | 15.6, 18.5 |
| `report` | 4.5, 4.6 | 3.7, 4.5 | 7.1, 6.8 | 6.1, 7.5 |
| `log` | 2.0, 3.1 | 1.9, 3.0 | 3.1, 3.5 | 3.3, 3.4 |
| `COPY FROM` | 1.6, 2.1 | 1.7, 1.9 | 25.6, 23.9 | 25.5, 25.2 |
| `COPY TO` | 1.2, 1.3 | 1.3, 1.4 | 6.6, 4.8 | 6.4, 4.6 |
| 24 queries | 12.2, 14.8 | 7.3, 10.3 | 33.1, 23.6 | 21.0, 15.9 |
| Point reads through SQL | | | 14.4, 12.8 | 15.2, 14.1 |
| Point writes through SQL | | | 16.2, 12.9 | 19.0, 13.5 |
| Transactions | | | 19.5, 13.3 | 21.2, 12.6 |
| Point reads, writes and scans | 49.9, 58.4 | 52.5, 69.2 | | |

The reads, writes and transactions are 4,800, 2,000 and 480 calls of `pgbench`. The last line is `AccessBenchmark` at 1,000 requests per second, through the Java client and pgjdbc. Single reads and writes took 5 to 18% more CPU time in all six pairs,
on nodes whose code was still cold; the cause was not looked for. The dry run took 14% more. The largest gap is that of the queries.

Three further pairs on the large table compared 0.3.0 with `95151923`, which has most of the later work on speed. These are the nodes' CPU-seconds, again with cold code.

| | 0.3.0 | `95151923` |
|---|---|---|
| Point reads through SQL | 24.8, 17.1, 24.4 | 24.4, 17.3, 23.8 |
| Point writes through SQL | 20.1, 14.0, 26.0 | 21.4, 15.1, 26.2 |
| Transactions | 19.0, 13.2, 19.5 | 19.8, 15.0, 21.9 |
| `load` of CSV; its client | 22.3, 20.1, 33.1; 10.1, 9.7, 12.4 | 20.6, 21.8, 33.1; 7.9, 8.1, 11.2 |

## Queries

The table omits the CPU time of the [engine's process](../design/engine-process.md). The 24 queries took 23.3 and 17.3 s against 17.0 and 12.7 s on the large table, and 9.0 and 12.7 s against 6.6 and 7.6 s on the small one. Nearly all of that is cold code.

| Three nodes, alternately | 0.3.0 | `3d878d91` |
|---|---|---|
| A cluster's first query, s | 1.6 | 4.1 |
| Two aggregates, in three successive sets of 40, ms | 160, 97, 112 | 203, 104, 114 |
| ... CPU-seconds of a set, with the engines | 18.6, 10.7, 12.8 | 23.9, 11.7, 13.0 |

An engine takes 1.5 s to start, of which a quarter is unpacking DuckDB's library. The nodes' start-up cache made that 1.7 s. The session's engine starts first, and only then the fragments start the others. **This gap is not closed.**
Starting all at once would need a message of its own, and saves 1.5 s once per start of a cluster.

## The pass

Both versions repaired six `insurer` tables of 600,000 rows at the same time, with `bench quality` under a profiler. The whole difference is in the decisions.

| Samples | 0.3.0 | `3d878d91` |
|---|--:|--:|
| The pass | 5,348 | 6,138 |
| ... the count | 2,989 | 3,068 |
| ... the decisions | 2,732 | 3,437 |
| `RowSearch` | 1,079 | 1,291 |
| `EntitySeparation` | 0 | 180 |
| `ValueModel` | 400 | 501 |

`1c272667` has since made `EntitySeparation` skip most rows.
