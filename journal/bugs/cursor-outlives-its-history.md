# A change cursor outlived a recovery or a restore of the directories

**Found by** a tester of the operator's tools, on 0.3.0.

**Symptom.** A follower kept 300 rows that no longer existed, and missed later writes, because the shards reused its positions.

**Cause.** The recovery id came from the handle's descriptor, which is as old as the handle. A cursor had nothing that restored directories change.

**Fix.** Both the fetch and the check read the id from the controller. A cursor also has the shard map's epoch and timeline, which the current map must include.
So one from before the copy stays valid, and so do the cursors of 0.3.0.

**Cost.** Two requests to the controller per fetch, and two per view that reads changes.

**Test.** `RestoreTest.cursorOfTheAbandonedHistoryExpires`, `PermanentLossTest.tableContinuesAlthoughItsSurvivorHasMissedOperations`.
