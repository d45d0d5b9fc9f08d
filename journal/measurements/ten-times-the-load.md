# Throughput and resident memory at ten times the load

Each kind of request should keep half of its throughput at ten times the load that saturates it. These are single runs of 25 s, on 32 cores that other work kept at a load average of 115 to 260, so only
neighboring cells compare. Each node saw four cores. The smaller load was chosen from earlier runs, and not searched for.

Writes and transactions first ran closed-loop, with 4,000 and 1,600 in flight, and then open-loop at ten times the resulting rate. The client could not always offer that much. Scans of 500,000 rows
ran closed-loop from 8 and 80 threads, and queries of those rows from 4 and 40 sessions.

| Per second | 3 nodes of 256 MiB | Overloaded | 1 node of 4 GiB | Overloaded |
|---|--:|--:|--:|--:|
| Writes | 27,950 | 15,710, of 28,980 offered | 60,230 | 34,990, of 82,970 offered |
| Transactions of four rows | 3,260 | 3,810, of 32,470 offered | 9,000 | 15,720, of 54,360 offered |
| Scans, row by row on virtual threads | 12.7 | 5.7 | 8.9 | 10.7 |
| Scans, in batches on platform threads | 9.5 | 9.1 | | |
| Aggregates | 8.7 | 8.7 | 6.8 | 8.3 |
| Window sorts | 1.36 | 1.26 | 2.8 | 3.2 |
| Window sorts with a `WHERE` | 1.30 | 1.44 | | |

One pair misses the half: the first scans on small nodes kept 45%. The second differ only in the client, and kept 95%. Whether the client, the machine's load or the small pages of a node with many cursors
caused the difference is unknown. Writes kept 56 and 58%, but were not offered ten times their rate: the client, which also creates the refusals, was the limit. 1,063 of those on the small nodes had an unknown outcome.

No node ended. After each load of writes or transactions, the table had all acknowledged rows, and no more than those with an unknown outcome besides. After each load, a count and an insert succeeded within 0.6 s
of the client's last response, which came up to 7.5 s after the last write, and up to 28 s after the last sort had been sent.

| Peak of `RssAnon`, sampled every 50 ms, in MiB | 256 MiB | 4 GiB |
|---|--:|--:|
| Node | 462 | 4,006 |
| Engine | 229 | 996 |
| The engine's limit | 448 | 2,368 |
| Both at one time | 663 | 4,580 |

Afterwards the large node had committed 124 MiB for the collector, 101 for compiled code, 96 for native buffers and 92 for shared classes. The manual had stated no figure for a node's own process, and now does.
