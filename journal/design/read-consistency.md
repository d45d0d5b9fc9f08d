# One state for every read

## Problem

Independent tests of 0.3.0 found six readers that saw half of an atomic write: a window aggregate, `changes`, a large `getAll`, `verify`, an upsert and a `DELETE` with
a subquery. Each caller decided for itself whether it needed a cut, and of which kind. The [first design](multi-shard-transactions.md#reads) is right only for a reader that
reads each shard once, and nothing checked that.

## Which cut a repeated read gets

These were compared by reasoning. Only the last was built.

| Option | Result |
|---|---|
| One request per shard that returns deleted keys and rows together | Fixes `changes` alone |
| A repeatable cut for every read | Only the leader has its rows, so an export would no longer survive a change of leader. Each small `getAll` would also force a snapshot at the next write |
| Let the followers retain repeatable cuts | A write that is in flight when the cut opens lacks the flag, so they would retain the wrong rows |
| Only compare the responses, and fail on a difference | Never wrong, but `changes` would fail in most calls on a busy shard |
| Let a new leader serve the first read of a shard, and refuse the second | The old leader can return with the earlier rows, and then the two reads differ |
| **Retain both cuts, prefer the exact one, and compare the responses** | Chosen, as `CutKind.RETAINED`. Without a fault the reads agree. After one, a read fails only if a write of several rows lies between two reads of one shard |

The comparison uses the count by which a resumed scan was already checked. A node of 0.3.0 ignores the new fields and serves the transaction cut, so no format
needed a gate except the token of a split. An SQL statement keeps the strict cut, because its fragments read on other nodes, where no comparison sees them.

A repeatable cut for every statement that uses the engine would have put a pin and a round of requests before `SELECT upper(name) ... WHERE id = 1`. Instead the engine is refused a
second scan that the planner did not expect. In 5,300 random statements that agreed with PostgreSQL, and 200 others, that refusal never occurred.

## How long a cut lasts

Naming every reader would have added a message to each small `getAll`. Naming a reader only after 100 ms would have cost nothing for short scans, but its cut would then depend on a timer.
So scans are named and release their cuts, while `getAll` and `count`, which send all requests at once, stay anonymous and can be evicted. A follower learns of a reader at its first renewal,
after 2 s. If 256 cuts have followed by then and the leader is lost, the read fails with `ABORTED`.

## Checks

`ReadWorkload` is new, and leaves the seeds of the other workloads alone. On the code before the fixes, seeds 1 and 2 and the run with SQL each found a divided write. After them, seeds 1, 2,
100 to 159 and 200 to 259 pass. Its first run with SQL found a remaining [error in the repetition of a statement](../bugs/transaction-keeps-stale-columns.md). One run on three processes, with five kills and four pauses, had 4,967 acknowledged writes,
1,869 increments, 2,457 reads, 174 runs of `verify` and 20 added columns, and no violation.

## Cost

The median latency in ms of one psycopg connection to three nodes with 2,000 rows, in three alternating runs of 3 s. The machine's load average was 106 to 145, so only large differences mean anything.

| Statement | 0.3.0 | After |
|---|---|---|
| `SELECT` by key | 4.5, 4.9, 3.2 | 2.8, 4.1, 2.7 |
| A scan with `LIMIT 1` | 17.2, 19.7, 17.2 | 18.0, 17.4, 17.0 |
| `UPDATE` of four rows after a lookup | 65, 67, 54 | 57, 54, 51 |
| `UPDATE ... RETURNING *` by key | 13.6, 13.5, 12.8 | 14.2, 15.5, 13.1 |
| An upsert of 20 rows with `RETURNING` | 144, 134, 111 | 62, 61, 61 |
| A transaction with one blind upsert | 10.1, 9.4, 9.4 | 12.1, 13.3, 12.1 |
| A transaction that skips one row and writes another | 20.0, 19.5, 17.4 | 21.6, 20.1, 18.9 |

The blind upsert pays for one read by key, which confirms the table's columns. The message that closes a scan's cut was not measured on a large cluster.
