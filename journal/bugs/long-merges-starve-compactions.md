# Long merges or undos could stop the writes to other tables

**Found by** the developers, in a review of the [`BuilderPermit`](concurrent-merges-exhaust-heap.md).

**Symptom.** While three merges of large upserts or patches, or three undos, held the permits, no compaction of large memtables could run on
that node. Writes to any of its tables would get `OVERLOADED` once their backlog was full. A unit test shows the wait; it was not run on a cluster.

**Cause.** Tasks whose duration follows the size of a load shared one queue with merges that the write backlog bounds.

**Fix.** Long tasks leave one permit to the merges of memtables. From 400 MiB on, that permit is an additional one. On a smaller heap one
write can fill a builder, so the total stays three, and two long tasks run at a time. A compaction whose input has a large load or patch is itself a long task.

**No deadlock** (by reading). A thread that waits for a permit can hold the locks of its `LazyMerge`s and a memory reservation. A holder needs
neither: a merge releases its permit before it locks the next overlay, and the writers of undo, reject and trimmed patches merge nothing after their first rewrite.
The monitors that a holder enters (a memtable's reload, the file and column caches, a log's flags) are never held during a wait for a
permit. The semaphores are fair, and acquired in one order. Flushes, checkpoints and the application of commands take no permit.

**Test.** `BuilderPermitTest`.
