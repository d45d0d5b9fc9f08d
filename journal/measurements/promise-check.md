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

Simulator seed 8972 fails at this commit: no scheduled pass commits within five minutes. [The cause](../bugs/worker-started-twice.md) was found later.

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

## Release 0.3.0, at `00c9d65d` and `05595f80`

Replay, hedging, placement, the packed index, the transfers and the segment formats had changed, and `05595f80` no longer steals tasks. A tester who wrote none of it repeated
the recorders above with their models unchanged, and added one for what they lacked. No run found a broken promise. The machine was overloaded, so no time is a measurement.

The new recorder uses only the command line and SQL, and keeps the exact table as its model. A command meets one fault at a random time, which sometimes falls just after its end.
Meanwhile a connection to each node updates one or two rows per transaction, except during the dry runs. Each node has its own ext4 file system on a loop device, which can be
filled or frozen. A power loss shuts it down without flushing its journal, and so drops unsynced writes.

| Promise | Check |
|---|---|
| P1, and atomic writes | After each step, the export equals the model. A transaction is whole or absent, and present if it was acknowledged |
| P3 and P4 | The snapshot equals the model with the earlier writes, and the log is its difference from the repaired snapshot. That satisfies the rules, and with the later writes equals the live table |
| P2 and P5 | A dry run under a fault has the log of a full one without a fault, in every column. Only the other recorders check concurrent reads |
| Feeds | A load is whole or absent, also with `--on-nodes` and after its client is killed or paused. Repeated under its id, it has one record with exact counts. `changes` reproduces the table |
| Backup | The restored table is a cut that respects real time, and has the same log |
| Resizing | The rows and the last log are the same after nodes are added, shards split, and a node is removed |
| Recovery | After a power loss of all nodes and the loss of one, `declare-lost` loses nothing. After the loss of two, `recover` reports the risk, loses only the last 0.5 s, and expires cursors |
| Purge | No snapshot or log has the value. A text search finds it in 9 to 26 files before, and in none after at most 108 s. It would miss a compressed copy |

*Low* thresholds are those of the previous section. The seeds 730107 and 730108 ran at `dbb2ddbb`, whose code equals that of `05595f80`.

| Commit | Recorder | Thresholds | Seed | Faults | Checked |
|---|---|---|---|--:|---|
| `05595f80` | New, 3.5 million rows on 4 nodes | Default | 840201 | 19 | 13,778 transactions; 4 passes, with 3,668 rewrites of cells that were written later; 9 dry runs, 6 of them indexed; 2 undos; 4 loads; 5 killed or paused clients; a backup and its restore |
| | The same, from 4 to 6 to 5 nodes | Default | 840206 | 6 | 6,417 transactions; a split from 8 to 16 shards; 2 passes; an undo |
| | New, 300,000 rows | Default | 840207 | 6 | 4,791 transactions; 2 purges; 2 passes; 2 undos |
| | The same, from 5 to 7 to 6 nodes | Low | 840205 | 16 | 23,334 transactions; both recoveries; a split; 4 passes; 3 dry runs; 3 loads; a backup and its restore |
| | Exact model of two tables | Low | 840203 | 11 | 35 logs; 24,508 register calls |
| | Concurrent loads | Low | 840204 | 9 | 123 loads, of which 85 shared a commit; 6 undos |
| | Insurer with `balance=true`, 8 nodes | Low | 840202 | 15 | 84 logs; 10 replays by a standby |
| | The same | Default | 730107 | 10 | 112 logs; 13 replays by a standby |
| | `fault.HistoryMain` | Low | 730108 | 6 | All six checks, over 61,621 writes and 1,027 transactions of several shards |
| `00c9d65d` | New, 3.5 million rows, from 4 to 6 to 5 nodes | Default | 730104 | 29 | 28,049 transactions; 8 passes; 9 dry runs; 8 loads; 7 killed or paused clients; a backup and its restore |
| | New, 300,000 rows on 5 nodes | Default | 730106 | 10 | 13,132 transactions; both recoveries; 2 purges |
| | Exact model of two tables | Low | 730101 | 17 | 94 logs; 60,660 register calls |
| | Concurrent loads | Low | 730105 | 17 | 394 loads; 17 undos; 8 purges |
| | Insurer with `balance=true`, 8 nodes | Low | 730102 | 15 | 46 logs; 19 replays by a standby |

The faults were kills, SIGTERM, pauses, slow nodes and partitions; power losses of one node and of all; and disks that were full, hung, empty, old or corrupt, or lacked files.

| Finding | Cause |
|---|---|
| Seed 840205: after two lost disks and `recover --accept-data-loss`, four transactions of two rows were half applied | They were of the last 0.5 s, and all four missing rows are in one promoted shard, whose survivor lagged. The promises cover one lost disk at a time, but [recovery.md](../../docs/operators/recovery.md#after-a-promotion) named only loads and passes as partial. It now names transactions too. The check is unchanged and fails for this run |
| Seed 730104: after three killed clients of `load --on-nodes`, the next load took 58 s | It committed 0.2 s after an abandoned load was aborted, so it probably waited for the table's lock. The result was right |
| Seed 730103: a node refused to start after the first power loss, because its identity file was corrupt | The recorder had copied the directory to the loop device without syncing it. It now does |

Not covered: separate machines and a slow network, so the download window ran only on loopback; TLS; clock skew; S3; `export --on-nodes`; a replacement at another address; upgrades;
and a restart within a purge's 5 minutes.
