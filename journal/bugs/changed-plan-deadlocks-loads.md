# Concurrent loads deadlocked after a new column or a split

**Found by** the tester of the fixes for [serial commits](concurrent-loads-commit-one-by-one.md).

**Symptom.** Thirty small loads waited for the lock of a load that added a column. They then stalled for 60 s, and a dozen failed.

**Cause.** Their uploads no longer fitted the table, so all members of the next commit opened their shards under the lock at once, with 4 MiB each. A member keeps that memory until
the earlier ones have staged, and those were waiting for memory.

**Fix.** A member never opens a shard under the lock. If its plan has changed, or it gets no memory to repeat a shard, it leaves the commit and uploads again without the lock.

**Cost.** That excludes the later members, which in the first case must upload again anyway.

**Test.** `ConcurrentLoadTest.loadsThatWaitForANewColumnDoNotWaitForEachOthersMemory`.
