# A reader's open cuts exhausted the nodes' memory

**Found by** the tester of the core, before 0.3.1.

**Symptom.** With 160 to 250 open cuts beside heavy writes, nodes of 256 MiB had no direct memory left. Compactions and transfers failed, and connections were closed.

**Cause.** Only the number of cuts had a bound. Each kept its merged rows in native memory, and also its memtables on the heap.

**Fix.** The small results of all merges on a node, also those of cursors, take a quarter of the heap's size, and further ones go to temporary files. A merged cut drops its memtables. Until then they count as
memtables, and beyond 2% of the heap a replica merges its cuts at once.

That was not enough on 128 MiB: at 450 cuts, the objects of 33,000 retained deltas nearly filled the heap. `CutMemory` charges those to the new pool `CUTS`, and a shard with 32 merged cuts refuses more while it is full.

**Cost.** At the quarter, a merge requests a garbage collection, for at most 2% of the time. The JVM did so before, at the whole of the heap's size.

**Test.** `RetainedMergeTest`, and two cases of `TransactionCutTest`.
