# During an upgrade, the undo of two loads kept the first one's values on some shards

**Found by** the tester of the operator's tools. With one node of three upgraded, 121 of 307 rows kept a bad value, and the undo could not be repeated.

**Cause.** A controller of 0.3.0 does not say which undo belongs to which later load. An upgraded shard then assumed that no later load had been undone, so their writes protected the cells.

**Fix.** Such a shard refuses the undo, which aborts without a change and can be repeated once the controller's leader is upgraded. The old request has too little to resolve the writes, and 0.3.0's own way
[lost some](undone-load-hides-write.md).

**Test.** `LoadUndoServiceTest.refusesTheRequestOfAnEarlierControllerAfterAnUndo`.
