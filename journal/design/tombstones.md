# Tombstones for conditional loads

**Problem.** `load --if-newer` compares a row with the stored one. After a delete there is none, so a scheduler's retry or a late event
inserted the row again.

**What a tombstone keeps.** A client's delete does not know by which column later loads are ordered.

| Option | Result |
|---|---|
| The table remembers the columns that `--if-newer` has named | Misses the first conditional load after a plain one, and needs catalog state |
| The whole row | Keeps names and addresses of deleted people for a month |
| Every cell that parses as a sequence value | Chosen. It needs no state, and keeps no text other than the key |

**When the cells are read.** Reading the row when the delete is applied costs a point read of all columns, 140 to 180 µs, on each replica's
Raft thread. The memtable therefore stores only the delete, and the merge reads the cells. The first sketch took them from the layers below.
That is wrong: replicas seal their memtables at different checkpoints, so a write and a delete in one memtable would give one replica an
older tombstone than another. `RowDeletion` keeps the last values that its memtable wrote before the delete.

**Where they are.** The base's list names segments of tombstones, so checkpoints, transfers and rebuilds carry them without new code.
A key's newest tombstone wins, and nothing removes one when the key is inserted again, so inserts read nothing.

**Expiry.** A read must not depend on when a replica compacts. A tombstone applies if the load's commit time is at most 30 days after
the delete. Compaction drops it a day later than that, measured from the latest time in its input.

**Limits.** A client's delete has no sequence value of its own. An event that is newer than the deleted row, but older than that delete,
inserts the row. Deletes of earlier releases leave no tombstone, also when they are replayed.

**Tests.** `TombstoneTest`, and `RandomHistoryTest`, whose model now remembers deleted rows.
