# Checking the promises on separate machines

## Problem

`testkit`'s checker was written with the product, and its fault histories have one rule. The speed work then
changed replication, the commit's fan-out, the exchange, the screen and `verify`.

## The second checker

A recorder and a judge that share no code with `testkit`, and are not in this repository, use only the Java
client and JDBC. Their rules are `k -> v`, `v -> w`, `x -> w` and `v, x -> z`. Besides P1 to P5 they check
linearizability, retries, atomic loads and transactions, scans, undo, `--apply`, incremental against full
passes, class ids, roles, and that no cell value reaches a log or a metric.

The judge can fail. It found 33 of 33 corruptions of a real record, and 3,475 lost writes after a power loss
with fsync disabled.

| Commit | Result |
|---|---|
| `c6dc393` | P1 to P5 hold. Cells of two columns that inference set to NULL shared a class id. |
| `2345a0e`, `0931315`, `1846468` | Every check holds. |

It does not cover full or corrupt disks, which the process suite does, nor schedules, policy `merge`,
`--if-newer`, `--on-nodes`, `--trust-disk`, a replacement at another address, or backups.

## The third checker

Another recorder and judge, again written apart from the product and not in this repository, ran at `de1da78`, after
the changes to Raft's quorum, the verification of stored blocks and the retained index. The judge found 17 of 17
corruptions of a real record.

Six machines ran with TLS for 300 s, under three power losses, two pauses, a destroyed machine whose neighbour then
rebooted, and a partition during the replica moves. Every check held.

| Operation | Count |
|---|--:|
| Applied writes through the Java client; through JDBC | 205,265; 16,821 |
| JDBC writes with `OUTCOME_UNKNOWN` | 8 |
| Loads; with `--if-newer` | 40; 20 |
| Committed passes; undos; dry runs | 58; 10; 20 |
| Plans: indexed; broadcast; full | 32; 30; 16 |
| Comparisons with a full pass, all equal: indexed; broadcast | 9; 6 |

It does not cover rule clauses, `reject`, policy `merge`, SQL transactions, backups, or full and corrupt disks.

## Earlier runs with `testkit`'s checker

These precede the speed work.

Nine nodes on separate 2-core machines, with TLS, under `history.HistoryMain --seconds 240`: 20,000
writes/s, 4.6 million acknowledged writes, 655,000 reads, 15 repairs, 7 undos and 7 loads.

| Fault | Failover time |
|---|---|
| Power loss of one node | 2.4 s |
| Partition of two nodes | 2.7 s |
| Pause | 2.5 s |
| One-way partition | 2.1 s |
| Machine destroyed | 2.6 s |
| Power loss of all nodes for 2 s | Writes resumed after 24 s |

42,304 writes failed at the client's timeout, and 42,096 of them with `OUTCOME_UNKNOWN`.

A second run used `--client mixed --writes-per-second 5000`, which sends requests through both the Java
client and JDBC. It had a power loss, a pause, a partition, an old disk, and a machine that was destroyed
and replaced by an empty one: 1.09 million acknowledged writes, 583,000 reads, 17 repairs, 6 undos and 6
loads.

## Six machines at `4c1c2917`

A fourth independent recorder and judge ran under two power losses, a pause, a partition and a destroyed machine. Every check held over
168,328 acknowledged writes, 324,751 reads and 23 commits, of which five used the indexed plan and three were undos. SQL transactions
were included. The slowest acknowledged write took 10.7 s.

Simulator seed 8972 fails at this commit: no scheduled pass commits within five minutes. The cause is unknown.

## Five processes at `220a2d69` and `02d6793b`

Shared commits, hedges, row copies, the new delta format, the cut of an SQL statement and purges were new. Recorders that were written apart from the product
ran for 4 to 6 minutes each, with new seeds. Five nodes and the client shared four cores of an overloaded machine, so no time below is a measurement.
A fault was a kill, SIGTERM, a pause of up to 18 s, or short pauses that made a node eight times as slow. No run found a broken promise.

| Recorder | Commit | Checked |
|---|---|---|
| Exact model of two tables | `220a2d69` | 62 logs against their snapshots, 17 loads beside writes, 33,845 register calls for linearizability, 11,446 reads for their version. Workers moved 54 times |
| 2 to 12 concurrent loads of overlapping keys | `220a2d69` | 449 loads, of which 290 joined another's commit; 29 undos of one of them; 5 purges; 8,185 concurrent reads; 4,489 lookups by a global index; 1,338 sums over two tables |
| The same beside `COPY` and passes, also under full, one-way and flapping partitions | `02d6793b` | 204 loads and 5 passes between them; 12 undos; 4 purges; 57 results of hedged compactions |
| Insurer passes with `balance=true` | `02d6793b` | 118 logs, each equal to that of a full pass with one worker per node. Workers moved 22 times |
| `fault.HistoryMain` | `02d6793b` | All six checks, over 75,115 writes and 856 transactions of several shards |

The model of concurrent loads applies them in the order of their versions. It requires that exactly the acknowledged ones are in the history, with their numbers, versions
and counts, that every read matches a prefix that respects real time, and that the table and the change feed match the end.

Tables of 30,000 rows reach no retained index, hedged compaction or row copy. All runs but the last therefore used a copy of the jars with a lower threshold for the index, and the third and fourth
also for the other two. All nodes ran without the optimizing compiler.

An earlier run reported a `reject` of a dry run with five skipped cells instead of three. The model lacked the documented rule that a cell with a changed determinant is skipped, and now accepts either
result for a row that has changed. The run's trace shows that five is right. Before the `reject`, one of the 21 rows was deleted and one cell overwritten. In its first 0.4 s, the same client changed the determinant
`phone` of a row, deleted a third row, and changed a second `phone`. The model counted the deletions and the overwrite, and the store also the two determinants. The trace lacks the shards' snapshot positions, but these are
the first five changes, in order. The same five changes after a new dry run give five skipped cells, while a write of another column and one that repeats the determinant each keep their exception.

Not covered: disk faults, power loss, `--on-nodes`, a loading client that dies, and whether a purged value has left the files.
