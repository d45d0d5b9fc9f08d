# A disk that hung during a pass blocked it until its timeout

**Found by** the tester of storage and replication, from reading. It repeats with `fsfreeze` on one of three nodes during a pass on
2 million rows: the pass aborted at its timeout of 80 s.

**Cause.** The worker blocked on its patch, but its node still answered polls. Without writes, its shards also kept their leader.

**Fix.** Once `DiskProbe` has completed no fsync for 10 s, the node's leaders [hand over](leader-with-full-disk.md). After 10 s more,
it reports its workers as lost, so the next attempt runs on the new leaders. The same pass then committed after 25 s, in one run.

**Test.** `HungDiskWorkerTest` covers the worker's report. No test of the project freezes a disk, which needs root.
