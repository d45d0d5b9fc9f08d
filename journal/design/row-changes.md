# One record of row changes

The undo of a load, the change feed and a cell's provenance all ask what changed in a row, when and through what. A cell's history
cannot answer: it keeps three changes, forgets values above 512 bytes, and ends with its row.

## Options

| Option | Result |
|---|---|
| Keep the layer stack before each load | No work at night, but 210 stacks keep 210 generations of deltas. The five retained pass snapshots already double a table's files |
| Record old cells when a write is applied | A write reads nothing today, on any replica. A point read of the old row takes 13 to 180 µs, against 1 to 2 µs for the write |
| Record a load's changes while it is staged | A load is ordered at its commit, so writes in between would make the old cells wrong |
| Derive each change from two point reads | Simple, and independent of the merge. At 30 µs per row of 65 columns without verification, it would take several times the merge's 12 to 15 µs (an estimate from docs/storage.md; not built) |
| **The compaction records what it merges** | Chosen. Only the leader computes it, all replicas share the files, and checkpoints name them, so backups and rebuilds need nothing new |

## What is recorded

Only loads need cells. A client's old values are never restored, and the change feed reads the current row, so a write costs its key
and position. A patch is its own log.

An initial load would write 4 billion keys just before the first pass. It writes one marker instead, and readers find its rows by the
insert position in their histories. The price is that such a load has no file numbers. Below 8,192 rows the keys are listed, because one
shard of a small table can be empty when the second load arrives.

A cursor is one log position per shard. A table version would be shorter and a consistent cut, but only a commit raises it, and a
reader must not take the table's lock. Positions also survive a split, in which a child's continue after its parent's.

The blocks are records of the existing `Archive`, which bounds the file count and compresses. It has no index by row key: that takes 8 bytes
per change, and provenance can find the load from the time in the cell's history.
