# Concurrent scans after upserts, and concurrent undos, ended nodes

The developers had listed both as outside the budget. On three nodes of 128 MiB, 48 counts of 16 tables that had each
received an upsert of 15 MB ended all three. Undos of 24 tables at once ended a single node; 36 on three nodes left 103
MiB live.

## Cause

A scan merges the overlays of its table, and an undo writes a patch. The builders of each are bounded, but their number
was not. A heap dump showed a dozen merges of up to 12 MB each.

## Fix

A task whose builders exceed an eighth of their bound takes a `BuilderPermit`, of which a heap of up to 5 GiB has three.
Small merges, which are most, never wait. A reservation was not possible: a merge holds locks, so it cannot sleep
through the scheduler, and a refusal would fail the pass or compaction that shares its result.

A fourth large merge or undo on a node waits for one of the others. Merges of memtables have
[a permit of their own](long-merges-starve-compactions.md).

## Test

`SmallHeapProcessTest.concurrentScansMayEachMergeAnUpsert` and `manyTablesMayUndoAtOnce`.
