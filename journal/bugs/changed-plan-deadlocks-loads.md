# Concurrent loads deadlocked after a new column or a split

**Found by** the tester of the fixes for [serial commits](concurrent-loads-commit-one-by-one.md).

**Symptom.** Thirty small loads waited for the lock of a load that added a column. They then stalled for 60 s, and a dozen failed.

**Cause.** Their uploads no longer fitted the table, so all members of the next commit opened their shards under the lock at once, with 4 MiB each. A member keeps that memory until
the earlier ones have staged, and those were waiting for memory.

**Fix.** A member never opens a shard under the lock. If its plan has changed, it uploads again as if it had no lock. It leaves the commit only if it gets no memory for that,
or if its row sizes now depend on stored cells.

At first, every member with a changed plan left the commit. The next tester found that they then queued in the order of their repeated uploads, so an older feed could overwrite a newer one.

**Cost.** A member that leaves excludes the later ones, and their order can change.

**Tests.** `ConcurrentLoadTest.loadsThatWaitForANewColumnDoNotWaitForEachOthersMemory` and `loadsThatWaitForANewColumnKeepTheirOrder`.
