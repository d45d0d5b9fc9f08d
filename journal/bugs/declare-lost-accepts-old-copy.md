# `declare-lost` reported no loss although its only witness was an old copy

**Found by** independent tests of 0.3.0.

**Symptom.** Node 2 was down while node 1 was copied and restarted. Node 0 was lost, and node 1 put back. `declare-lost 0` exited with 0, and 100 acknowledged rows were gone.

**Cause.** A copy was recognized only by a later start that another survivor had seen.

**Fix.** The logs cannot tell: they equal those of a history in which node 1 stayed down. Counting every lagging survivor as a risk would have demanded
`--accept-data-loss` after most power losses. But the file system can tell. After each recorded start, a node creates an empty file whose name has its
own inode and creation time. In a copy they differ, and its replicas count as lost until they have caught up. That also covers a copy since the last start.

**Cost.** A data directory that was moved to another disk counts as at risk until it has caught up once. A snapshot of a whole file system keeps inodes, and stays undetectable.

**Test.** `CopyMarkerTest`. The whole case was checked on processes.
