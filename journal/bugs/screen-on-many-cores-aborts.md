# A full pass aborts on a small heap with many cores

**Status.** Fixed by `34810ee1`, after this entry was written.

**Found by** the developers, while they repeated the fix for long values on a larger table.

**Symptom.** On one node of 128 MiB with 32 cores, a pass on 1.2 million short, consistent rows aborts with over 100 MiB in use, also at 06095eaa.
With four cores, a table of that size commits.

**Cause.** The heap dump has 55 MB of records, and at least 18 MB in `RecordSorter`s, of which `IndexRounds` has one per core.

**Fix.** Every parallel step has some buffer per task, so `Scheduler.getParallelism` allows one task for each 32 MiB of the heap. The same
table then committed in three of three passes, after aborting in three of three.

**A second abort on such nodes.** With 30% dirty rows, a batch of searches took half of what the budget had left, and with it the heap that
spilling arrays leave for classes and the sample. 85 to 95 MiB were live, against a limit of 97. Batches now leave the same headroom, and 1.06 million
rows on three nodes finish in 67 s.
