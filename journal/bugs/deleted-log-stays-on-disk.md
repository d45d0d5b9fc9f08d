# A deleted pass's log stayed on an idle cluster

The tester of the operator's tools deleted a pass with 5,000 rewrites per shard. All 21 MB of its log were still there
after 135 s. `AgeingTest` had hidden this by running 44 passes instead of 40.

## Cause

A patch file is both the log and an overlay of the table, until a compaction. Small patches cause none.

## Fix

After a deletion, each replica replaces such overlays by copies without old values, votes and decisions
(`OverlayTrimmer`). The keys and new values stay, because they are the table's cells.

A compaction was the first idea. It frees nothing while the snapshot of a later pass has the same overlay. Compacting
snapshots on each replica would give the replicas different segments.

## Test

`AgeingTest.deletionFreesALogThatALaterSnapshotHasAsAnOverlay`. `deletingManyPasses...` runs 40 passes as well as 44.
Both require that no file of a deleted pass remains, and that the patches shrink. Only 44 still requires fewer files, because
at 40 each patch is replaced by its copy. The tester of the fix found a first version without the size and without 44 looser
than its predecessors, and proposed this one.
