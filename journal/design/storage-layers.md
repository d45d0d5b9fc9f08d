# Storage: a stack of immutable layers

## Problem

One replica has to serve the live table, pinned versions, and each retained pass's snapshot before and
after its patch. A patch is ordered at its marker but commits later, possibly days later for a dry run.
The commit runs on the Raft thread, so it cannot do work in proportion to the patch. At full scale a
node holds six replicas of 875 MB beside a 3.5 GB heap in 8 GiB, so followers' segments are mostly not
in the page cache.

## Options

Only the last was built. The others were rejected by reasoning, not by measurement.

| Option | Verdict |
|---|---|
| Multi-version cells, compacted up to the oldest retained marker | If passes stop, the horizon stops too, and the row-form history grows with the write rate. |
| Whole rows in the memtable (read, modify, write) | Every write reads 65 columns on every replica, which on a cold follower means page faults on the Raft thread. |
| Unordered layers, where the highest position wins per cell | `--if-newer` depends on the row at the commit, so order matters. It also needs tombstones in the base. |
| **An ordered, immutable stack; a snapshot is a reference to one** | Writes are blind, a commit appends a layer, and the live table compacts whatever is retained. |

## Decisions within it

- **No tombstones.** An insert stamps every cell of the row with its position. A patch therefore skips
  a row that was deleted, compacted away and inserted again, and a missing row needs no record.
- **Patches leave write positions alone.** Otherwise undoing pass 2 would count as a change and block
  the undo of pass 1. Undo tests the position and the value. A small counter hides a client's edit time
  while a rewrite covers it, so `prefer edits` works after an undo.
- **Stamps are one more column**, NULL in loaded rows, where it takes no bits.
- **A patch is a file of segments.** It gets the key index, the compression and the fuzz tests of table
  data. Explanations refer to the old and the new value by a flag. The benchmark's synthetic rewrites
  take 34 bytes each, 8 of them the class id.
- **Superseded flags are computed after the commit**, from a reference to the stack just before it.

## Measured

`StorageBenchmark DIR 300000 10000000 100` at commit 278061c: 100 passes without a pause, each with
4,000 uniform writes and about 5,000 rewrites, and three retained snapshots. Every tenth pass:

| Pass | 10 | 20 | 30 | 40 | 50 | 60 | 70 | 80 | 90 | 100 |
|---|---|---|---|---|---|---|---|---|---|---|
| Referenced bytes per row, without logs | 252 | 312 | 393 | 312 | 356 | 419 | 325 | 291 | 245 | 247 |
| Heap after a collection, MiB | 12 | 13 | 24 | 42 | 35 | 100 | 32 | 24 | 82 | 120 |
| Commit, ms | 3.0 | 1.9 | 1.9 | 2.5 | 0.7 | 2.5 | 0.6 | 1.8 | 4.3 | 1.2 |

The heap samples include the builder of any compaction that was running. The machine was overloaded.

## What missed

The aim was to open a snapshot in milliseconds. That holds for up to a few hundred changed rows. The
estimate for merging was 8 µs per changed row; it is about 30, so a scan that starts just before a
compaction waits about 0.25 s (8,192 rows times that cost). A lower threshold would shorten the wait
and copy each row more often. Handing the pass cell-level overlays instead of merged rows would remove
it, at the price of a second code path in every scan. Neither was tried.

The first compaction policy joined a small segment only with rows that were being copied anyway. Loads
of new keys copy none, so their segments would have accumulated without limit. They are now joined
once there are more than eight.
