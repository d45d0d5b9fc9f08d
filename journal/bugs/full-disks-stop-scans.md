# Scans failed after a load that just fitted (fixed up to a size)

**Found by** the tester of the operator's tools.

**Symptom.** Three nodes had 80 MiB free each. An upsert of 50,000 rows committed, but its compaction did not fit. `count(*)` and `export` failed,
at times with only a timeout as the reason, while the status was `Ready`. A pass started attempts for over 10 minutes, and its lock prevented `drop`.
With 125, 125 and 77 MiB free, the fullest node kept its leaders.

| Cause | Fix | Test |
|---|---|---|
| A scan merges the load into temporary files, which the disk's reserve refused | On a nearly full disk the results are in native memory | `FullDiskScanTest` |
| The timeout of the last, short attempt replaced the real error | The message includes the latest other error | `LeaderRouterTest.timeoutOfTheLastAttemptDoesNotHideAnEarlierError` |
| Attempts that failed before a worker reported a phase had no limit, nor had the staging of an undo or a reject | A pass aborts after 30 disk errors, and the others at a full disk | `DiskReserveTest.passOrUndoOnAFullDiskAbortsAndReleasesItsTable` |
| Replicas knew only whether another had under 128 MiB free | Raft messages carry that space. A leader hands over to a voter that has had 16 MiB more for 5 s | `NearlyFullDiskTest` |
| The status named a full disk only beside a stopped replica | It names every nearly full disk | `NearlyFullDiskTest` |

**Rejected.** Temporary files inside the reserve could stop the Raft logs. A node that is not `UP` on a nearly full disk would have its
working replicas rebuilt, and `cluster start` would wait for it.

**Cost.** Up to half of the heap's size in native memory, at most 2 GiB, while the disk is nearly full. Two new message fields.

**Open.** A merge whose results exceed both that memory and the free space still fails, with the disk's error. The JVM limits such memory to the
heap's size, and the network needs its share. A complete fix needs scans that read overlays without storing their merge.
`OverflowLimitTest` is an expected failure.

The limit is reached well below half of the heap in CSV bytes. The tester of this fix saw scans fail after upserts of 40 MiB with 128 MiB heaps and
69 MiB with 256 MiB heaps, while 24 MiB with 128 MiB heaps worked. The handover had put 5 to 7 of 7 leaders on one node. The count also included
results that awaited garbage collection, and a builder's heap estimate, which has a segment's largest column twice.

It now has each result's encoded size. At the limit, `OverflowMemory` requests a collection and counts again, because nothing else frees
such memory on an idle node. The pause between two requests is 50 times the last collection's duration. On a heap with the serial collector
that is a full collection. A merged row still has the replaced values of up to 512 bytes, so it can take over twice its size in the upsert.
The test is `OverflowLimitTest.limitCountsOnlyTheEncodedBytesOfReachableMerges`.
