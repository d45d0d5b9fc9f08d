# Event chains

## Problem

A change feed has several events per key. 0.3.0 collapsed them into one row when it staged the load, which
[lost writes](../bugs/staged-events-overwrite-write.md), [ended nodes](../bugs/combined-events-end-node.md) and
[confused the undo of a file](../bugs/file-undo-discards-other-file.md). Which events apply depends on the row at the commit, and a commit must stay one overlay that reads nothing.

## Options

Only the last was built.

| Option | Why not, or why |
|---|---|
| Keep each combined cell's own sequence value | Fixes the concurrent write. Deletions, ties, `--update-only` and files would each need another special case |
| One overlay per rank of event | A key with six million events needs as many overlays |
| Refer to the losing rows where they are | No copy, but a split would have to renumber references between segments |
| Refuse writes between the staging and the commit | Stops the clients for seconds |
| **Copy the events that can matter to adjacent rows** | Chosen. One bitmap marks them, and a split keeps them adjacent. A key with one event takes the old path |

The events are sorted, so those that apply are always a suffix. A cell that the same file writes again before the next deletion can therefore never matter, whatever the stored row is
and whichever files are undone. For one file, only the last two deletions and the rows after each remain: the earlier row supplies the tombstone. Several files keep their own last
writes, up to 1,024 events and twice the row limit. Beyond that they are pruned like one file, and the undo of a file skips the key.

`EventReplay` applies a chain for point reads, merges, the counts, the size check and the undo. The history gets the net change, as before.

Since staging no longer reads the stored rows to combine events, a load with `--if-newer` now finishes its files before it takes the lock.

## Cost

`StorageBenchmark` with 1 million rows, before (`d4cb01b6`) and after the chains and the [recorded writes](load-undo.md#undoing-several-loads), in three alternating runs on a
heavily loaded machine. Each figure is the CPU time per upsert, as the mean of a run's three rounds of 30 feeds. These feeds have no duplicates, so they measure the path of an ordinary key.

| Build | One merge and compaction for all feeds, µs | Load and compact each feed, µs | Record of changes, MB |
|---|---|---|--:|
| Before | 30.6, 31.1, 30.4 | 55.5, 62.8, 64.3 | 16.2 |
| After | 31.9, 30.8, 32.8 | 60.3, 54.8, 62.0 | 17.3 |

The medians of the merge differ by 4%, and the worst pair by 8%. The record grows by 7%. The time to copy a chain was not measured.
`bench --nightly` passed its checks with 600,000 rows on three nodes, in one run.
