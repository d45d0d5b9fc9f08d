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
