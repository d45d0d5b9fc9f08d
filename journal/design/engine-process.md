# The SQL engine in a child process

## Problem

An hour of testing found [three ways](../bugs/queries-end-nodes.md) in which a reader's query ended a node inside DuckDB's native code. Each had its own cause, so more had to exist.
With all three fixed, `ORDER BY` with 3,000 references to a literal of 1 MB, and 30 nested `IN` lists, still grew beyond every limit of DuckDB within two seconds.

## Options

Only the chosen ones were built.

| Question | Option | Result |
|---|---|---|
| Isolation | More limits in the planner | Rejected: they cover only the ways that are known |
| | A process per query | Rejected: a JVM with DuckDB needs over a second to start, and a query has two fragments on every node |
| | **One child JVM per node** | It keeps the driver and the Java functions. Its end fails all of the node's open queries, with 40001 |
| Memory limit | `RLIMIT_DATA` | Rejected: it counts thread stacks and the allocator's unused mappings, and fails the JVM's own allocations |
| | A control group | Rejected: a node usually may not create one |
| | **The node reads `RssAnon` every 20 ms** | It first refuses new queries, then fails those that read on, and kills the process last. `oom_score_adj` makes the kernel prefer the child too |
| Transport | One pipe for all queries | Rejected: it needs a thread and a queue on each side |
| | A loopback port | Rejected: it needs a password, and could take a stopped node's port |
| | **A Unix socket per query** | The session's thread talks to the query's thread in turns, so inputs and session functions run where they did. Closing the socket ends the query |

## Cost

Three nodes of 1 GiB and 2 million rows, on a shared machine of 32 cores. The versions alternated, three runs each. A cell has the median and range of the runs' times in ms, and then the CPU time
of all nodes and engines. The machine's load was 30 to 90 for the first two columns, and 95 to 140 for the last two, so only neighbors compare.

| Query | In the node | Child, one batch per request | In the node | Child, several batches |
|---|--:|--:|--:|--:|
| Two constant rows | 4.9 (4.2-5.2); 6.0 | 5.7 (5.7-6.6); 8.0 | 6.7 (5.7-7.4); 7.2 | 12.0 (10.3-13.9); 13.3 |
| Count by state | 54 (49-90); 320 | 67 (66-68); 400 | 120 (112-144); 383 | 160 (113-206); 590 |
| Sum by state | 72 (68-113); 380 | 87 (82-108); 530 | 144 (130-177); 457 | 182 (152-187); 660 |
| Maximum of 32 bytes by state | 138 (111-283); 813 | 139 (132-198); 770 | 268 (240-312); 893 | 272 (246-288); 887 |
| Count with two `LIKE` | 104 (95-155); 640 | 122 (103-140); 717 | 217 (204-251); 793 | 231 (228-324); 920 |
| Join on the session's node | 666 (568-753); 1,257 | 876 (835-928); 1,490 | 1,016 (928-1,135); 1,610 | 1,092 (1,053-1,128); 1,763 |
| Window sort on the session's node | 1,134 (1,094-1,188); 1,690 | 1,217 (1,150-1,333); 1,760 | 1,406 (1,333-1,685); 1,960 | 1,341 (1,298-1,381); 2,010 |
| `upper` of every row | 434 (434-599); 1,870 | 634 (576-658); 1,980 | 887 (814-1,137); 2,500 | 833 (828-1,074); 2,300 |

A query costs 1 to 5 ms more, depending on how soon a thread gets a core. The aggregates that do least per row take 25 to 55% more CPU time, which includes the child's compiler; sorts and long cells cost about the same.
Sending up to 64 KiB of batches per request shows no gain in CPU time that this noise could not hide. An idle machine was not available.

A node's first query took 2.2 s instead of 1.6 s, and under the higher load 4.7 s instead of 1.9 s. It added 72 MiB of anonymous memory to a node instead of 14 MiB.

| One node, for 20 s | Engine's peak, MiB | Limit |
|---|--:|--:|
| 256 MiB; 100 sessions that aggregate, sort, read cells of 120 kB or hold cursors | 207 to 236 | 445 |
| 4 GiB; 64 sessions that sort, or read such cells | 1,211 to 1,293 | 2,368 |

No process was killed in those runs, and every result was right.

## What went wrong

- The socket was first a file in the data directory, and copying a running node's directory failed on it. The engine now opens it with `O_PATH` and unlinks it, and the node connects through `/proc/PID/fd`.
  That also avoids the limit on the length of a socket's path. Other systems than Linux keep the file, and have no memory limit; they are untested.
- After a query had failed at the limit, the next was refused although nothing ran, by a sample that was 20 ms old and memory that the allocator had kept.
  Background threads now return that memory, and a new query waits up to 3 s for it.

## Overload

With 60 sessions on a node of 256 MiB, nine of ten aggregates failed with 53000, before and after the change: fragments started until the pool was full, and then their scans got no pages.
`FragmentAdmission` lets them compute their first page in line. A fragment gives its permit back before it waits for its reader, so that queries cannot wait for each other in a cycle.
None failed with 60 or 120 sessions afterwards. On four busy cores, 4 sessions completed 3.85 aggregates of 500,000 rows per second, and 40 sessions 3.55 (one run each).

Sorts on the session's node had no such line, and kept a fifth to a third of their throughput, because most failed with 53200 after they had begun. `GatherAdmission` now orders them by their estimated bytes.
It took four attempts, on one node of 256 MiB unless noted:

| Attempt | Result |
|---|---|
| Ask for the bytes as the batches arrive, and release them at the first row | Window sorts kept their throughput. But 16 sorts of long rows each waited with a part of their rows in memory, and still failed. So did 4 of 49 `ORDER BY`, whose output was not counted |
| Extrapolate from a scan's row count, or else reserve eight times the bytes so far. Count a query for a second after its first row | No failure of those |
| | Sorts with a `WHERE` kept 48%: their waiting fragments filled the SQL pool, and 467 failed with 53000 |
| Also limit the queries that have started fragments and have yet to be admitted | On three nodes, 1.30 per second with 4 sessions and 1.44 with 40 |

A query waits only for older ones, and stops counting after 10 s, so neither a cycle nor an idle cursor can stop the line. The cost: a node of 256 MiB runs two large sorts at a time instead of four, which gave 1.65
per second against 1.91 (one run each). Behind many large sorts, a query that gathers over a sixty-fourth of the engine's memory, or needs fragments, waits for its turn.
The estimate is no guarantee: with 4 sessions, 1 of 36 sorts with a `WHERE` still failed. [The measurements](../measurements/ten-times-the-load.md) have all loads.
