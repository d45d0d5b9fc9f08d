# Writes of several shards

## Problem

A customer has several rows, but a write could change only one partition. The next pass reverted 163 of 400 such edits. A write of several shards
must survive any fault whole, must not wait for a pass, and must lie on one side of a pass's markers, a backup's cut and a change cursor.

## The commit

These were compared by reasoning. Only the last was built.

| Option | Result |
|---|---|
| An operation of the controller, like a load | Takes the table's lock, so it waits for a pass, and raises the version |
| A decision record on the controller | Puts every such write on one Raft group, and stops them during its election |
| Prepare all parts in parallel, then commit on a primary shard | A prepared shard can ask the primary before the primary's own prepare has arrived. That needs a tombstone as well, and has one more log entry |
| **Prepare all parts but one. That one's ordinary write is the commit** | Chosen |

The transaction's id is the `WriteId` of that write, which the client allocates first. So `WriteDeduplicator` is the tombstone: an abort records
the response `CONFLICT` for the id, and its eviction rules already refuse a write that it has forgotten. Prepares are deduplicated too. Otherwise a
delayed copy would prepare a finished part again, and the primary's commit record would apply it twice.

The primary answers once the other shards have finished, or after 0.5 s. Without that wait, the same client's next transaction would meet its own
locks and, being younger, start again.

## Order against operations

| Step | Rule | Why it suffices |
|---|---|---|
| Prepare of a pass, load, backup or split | Waits for the shard's prepared parts. A prepared table refuses new ones | Two-phase locking: the decision needs every shard |
| Marker | Waits for the prepared parts. All parts must report the same latest operation | A marker has one phase, and a second would add a round to every pass |

While a step waits, the leader refuses new prepares. That is not replicated, because only progress depends on it. The cost: while an operation is
prepared on some shards and another has no leader, transactions on all of them retry.

## Reads

Waiting for locked rows makes each row linearizable, but a scan reads shard A before a transaction and shard B after it. The planted bug
`READ_AFTER_CUT` is that behaviour, and the checker finds it.

| Option | Result |
|---|---|
| Document it | An export or a customer's rows would show half of an edit |
| Commit timestamps and versions of rows | The store has snapshots of log positions, but no versions, and transactions apply out of timestamp order |
| A marker in the log for each read | An fsync on every shard for each query, and no reads on a full disk |
| Validate after the read | A stream cannot take back its rows, and a long scan would never succeed |
| **Agree on a cut first, and retain a snapshot only if a transaction follows** | Chosen |

A cut needs no clock. A transaction that any shard has applied is prepared on all others, and a read waits for prepared parts. So if no shard's
latest transaction has changed between two rounds, the second round is a cut. The earlier round may belong to an earlier query.

The leader flags the commit's log entry if it retains a cut, so that the followers do too, and a long read renews its lease on all replicas.
A first version gave each read by key a cut of its own, so a self-join of two keys saw half of a transaction in 9 of 122 runs. A statement with a join or a
subquery now takes one cut of all shards.

The price is one round of requests to all shards before each scan, also one with `LIMIT 1`.

## One cut for a statement

Each table had a cut of its own, and a cut ignored writes of one shard. So a join saw a transaction in one table only, and a self-join saw two values of one cell.

| Option | Result |
|---|---|
| Add a table to the cut when the planner reaches it | A subquery has run by then, and the earlier tables may have had another transaction since |
| A cut of the whole shard, with all of its tables | Needs no list of tables, but a join of two small tables would copy the memtable of a large one |
| Repeatable cuts for every join, retained by the followers too | A write that is in flight when the cut opens lacks the flag, so the followers would often retain the wrong rows |
| **Describe the statement to list its reads; one search for all tables; repeatable only where a table can be read twice** | Chosen. A join of distinct tables still survives a change of leader |

Under one concurrent writer, five such statements were wrong in 21 to 188 of 200 executions each, and now in none.

A repeatable cut is keyed by the position of the table's latest write, and its reader releases it. With leases alone, 256 short statements would have evicted the cut of a long one.

Two further cases came from reading the code. A pinned version that has ended is frozen, while the other table goes on, so the shard reports whether a transaction has followed
it, and the statement pins again. And a read of one key ran beside the Raft executor, so a write could come between its choice of the live rows and their read.

## Checks

`TransactionWorkload` has a run of its own in the simulator, so the seeds of the other workloads keep their schedules. Its checker finds four
planted bugs. Seeds 1 to 40 and 101 to 132 passed at the first attempt, with about 22,000 committed transactions. On five processes, `FaultSuiteMain --faults 12
--writes-per-second 200 --seed 8123` had one fault of each kind and no violation: 1,152 of 1,514 Java and JDBC transactions were acknowledged, 8 had an unknown
outcome, and the others were refused. Separate simulator tests take a backup and split the shards during the workload.

## Open

- A transaction has at most 10,000 changes. More would need several parts per shard, prepared parts in files instead of the checkpoint's manifest,
  and a timeout that grows with the size.

