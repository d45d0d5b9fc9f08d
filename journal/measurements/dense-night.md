# The dense night, with row copies

One node, one core, one replica, 33 million rows and 4 GiB, under 333 reads and 167 writes per second. Every line is one run on a shared machine with a load of 30 to 180,
so times differ by tens of percent between runs. The goals are 240 s for the night, 90 s for its pass, and a p99 of 25 ms. `703d3f02` was not run.

| Build | Heap | Client | Merge | Pass | Compaction | Night | Read p99 in the merge; the pass |
|---|--:|---|--:|--:|--:|--:|--:|
| `80c78e6f` | 920 MiB | Java | 113 s | Stopped after 826 s | | | |
| [Row copies](../design/row-copies.md) for requests | 920 | Java | 99 | 499 | 16 | 613 | 95; 58 ms |
| ... and for the pass; one sweep | 920 | Java | 80 | 215 | 11 | 306 | 77; 46 |
| ... and its single cells; no concurrent refinement | 920 | Java | 88 | 207 | 10 | 305 | 65; 48 |
| The same with other changes to main, from a new load | 920 | SQL | 87 | 175 | 8 | 270 | Lost with the run |
| Main half an hour later, with the kept sweep | 1,843 | SQL | 79 | 136 | 8 | **222** | 60; 115 |

The first four lines start from one saved table after a restart, and have no checks. The fifth passed the first pass's `verify` and audit without an error, and then its second `verify`
exceeded the heap. The sixth passed all checks. In those two, the node had more cores during the checks, and in the sixth also before the night. A rebuild benchmark used the same disk during the sixth's night.

## Where the time goes

| Last line | Elapsed | User | Kernel | Disk reads | Limit |
|---|--:|--:|--:|--:|---|
| Merge | 79 s | About 61 s | About 17 s | 6 GB | 1.7 million upserts at 25 µs, and one sweep at 0.9 ms per MB: 48 s |
| Pass | 136 s | About 86 s | About 39 s | 11 GB | 2 s per million rows as on a cached node, and 700,000 random pages at 15 µs: 77 s |

The limits are estimates, and leave nothing for the requests. Those take 25% of the core through the Java client, and 30 to 40% through SQL, half of it in the kernel.
With 35% for them, the night's limit is 190 s, and the pass's 118 s. So 90 s needs cheaper requests or a cheaper pass, not fewer disk reads. The core is never idle, and waits for the disk under 3% of the time.

In the profile of the fourth line's pass, of 192 CPU seconds, requests took 50, the collector 19, the compiler 12, the rest of the sweep and its repetition 38, and the pass itself about 66.

## Sweeps

Each sweep reads the whole table, and the night had several.

| Cause | Change |
|---|---|
| The memtables reached their limit during the loads, and their compaction swept the loads so far | The limit is three times as high while loads are expected |
| A plan held 800,000 changes, and a shard had 833,000 | It may take two builders' heap |
| The compaction released its result before the pass had opened the snapshot. One run lost about 30 s so | The marker's merges stay until the pass has computed |

The first two were measured only together with the row copies. The time before the pass's screen fell from 68 to 25 s.

## Latency

A probe read one hot row, read cold rows and wrote, ten times per second each. All three were slow equally often, and under a tenth of the slow ones overlapped a safepoint.

| Change, on one core | Its effect |
|---|---|
| No concurrent refinement. Its thread spun on a lock for 4 of the merge's 80 s, probably while the low-priority holder waited for the core | The probe's p99 in the merge fell from 83 to 51 ms |
| No class unloading in a marking cycle, which applies to all nodes; one collector thread | The mean remark pause fell from 35 to 8 ms. These two were not measured separately |

**25 ms is missed.** [A later entry](dense-latency.md) examines the remaining stalls. Suspects are the locks that low-priority threads hold, the reclaim that a cgroup does in the faulting thread, and the other users of the machine.
The longer pauses of the larger heap were not examined either.

## Scans behind a long merge

The audit's scan of the rows after a pass had timed out, because each retry merged the patch again. Sharing the merge would not suffice: one merge beside `verify` can take longer than any fixed timeout.
So a node answers after 5 s that it is still computing, with an id under which the client's next request joins the computation. The node chooses the id, so a fast scan costs nothing.

## Open

- An idle node with this table had 330 MB on its heap, which no budget counts. That aborted the fifth line's `verify`. 57 MB were cached rows that the copies had made useless, and are now freed.
  The benchmark now has the default heap instead of half of it.
- With row copies, the first 10 s after a restart have a read p99 of 0.3 to 1.2 s. Without them, 46% of the reads of the first 20 s failed. A new leader has no copies either.
- Directly after the load, the sixth line's requests waited up to 22 s, without copies and on cold code.
- The benchmark's disk figures omit scratch files, which are unlinked. Their peak, from the process's mappings, was 4.4 to 4.8 GiB.
- No night ran with three replicas, and the rebuild's nodes had files of only 1.4 times their memory.
- The SQL load generator first started a thread per waiting request, and an overloaded cluster made that 32,000.
