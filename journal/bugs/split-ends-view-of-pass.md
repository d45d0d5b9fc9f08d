# A split ended every open view of a pass's snapshot

**Found by** independent tests of 0.3.0.

**Symptom.** After `cluster split`, each read of a view from `openBeforePass` or `openAfterPass` failed with `SHARD_SPLIT`.

**Cause.** A split divides the snapshots among the children, but only the reads of the live table followed splits.

**Fix.** Reads by key and counts start again with the new shard count. `SplitFollowingScan` replaces a shard by its children in the middle of a scan, which is exact because the snapshot is immutable.

**Test.** `ReadConsistencyTest.viewOfAPassFollowsSplits`.
