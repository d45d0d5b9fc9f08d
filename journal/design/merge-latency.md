# The request latency during a merge

**Problem.** With eight nodes on 32 cores, the write p99 during the merge had risen from 19 ms to 63 ms since the 30 loads run concurrently.

    fdrepair bench --nightly --nodes 8 --rows 10000000 --write-time 3s --skip-checks

The runs below logged each request of over 10 ms and each safepoint, on a machine that ran nothing else. Each figure is one run. The host was contended in
the first run of all, and in the first runs of the second series.

| Variant | Merge, s | Read p99, ms | Write p99, ms | Longest safepoint, ms |
|---|--:|--:|--:|--:|
| Before | 2.7 | 65 | 70 | 76 |
| Data in `/dev/shm` | 2.1 | 51 | 48 | 58 |
| Two processors per node instead of four, also for the collector | 2.5 | 64 | 73 | 60 |
| A young generation of 24 MB | 2.7 | 73 | 105 | 58 |
| The second night | 1.9 | 40 | 53 | 42 |
| One load at a time | 5.4 | 13 | 18 | 17 |
| **Second series:** loads are opened off the request threads | 2.7, 2.7 | 46, 45 | 61, 66 | 39, 71 |
| **And two tasks per queue instead of four** (chosen) | 2.9, 2.5 | 35, 37 | 50, 46 | 47, 73 |
| One task per queue | 3.1, 2.6 | 38, 35 | 50, 40 | 41, 32 |
| Four, with all nodes in one session | 2.8, 2.5 | 58, 58 | 61, 70 | 75, 73 |
| Two, with all nodes in one session | 2.8 | 36 | 55 | 96 |
| Four, with a pre-touched heap | 2.6 | 63 | 68 | 79 |

## Cause

Most of each long pause is the time to *reach* the safepoint. Our explanation is a priority inversion: a load's threads have a nice value of 10, so on saturated cores a preempted
one waits for tens of milliseconds, and its node's other threads have already stopped. One node alone on four cores reached its safepoints within 8 ms, and had a write p99 of 30 ms.

## Choice

A node has one queue for reading sources and one for encoding and counting. Each now runs on half of the cores, but on two if the node has that many. One task per queue was as
good with four cores, but would leave most of a large node idle.

Thirty writers per shard were also created on the shard's Raft executor, and the loads' control messages shared the event loops of the clients' requests. Both have moved. Their only
figure is the step from the first series to the second, which other changes and the host's load blur.

**19 ms is not restored.** Only idle cores gave that, at twice the time. On 64 two-core machines, where the queues are unchanged, the write p99 was 124 ms against 37 ms without a job.
A higher priority for the loads' threads was not tried.

## Wrong guesses

- The disk. A node issues 1,024 fsyncs for a merge, but the reads were as slow as the writes, and a memory file system removed only a third.
- The scheduler's groups, which make a nice value void between the sessions of local nodes. One session for all was no better.
- Copying the surviving row blocks, or faulting in fresh heap for them. Neither a smaller young generation nor a pre-touched heap helped.
- Wake-up latency. A chain of five processes beside six busy ones had a p99 of 5 to 7 ms. A longer time slice for the busy ones gave 3 to 7 ms.

## Shorter time slices

Linux lets a running thread finish its slice whatever its nice value, unless the waking thread has a shorter one. A node now asks for 0.3 ms for all threads but its background tasks and compilers, which takes Linux 6.12.

Three nodes on four cores merged 18 nights under 250 writes/s. A script changed their threads' settings every 400 ms, so all variants had the same load, which included other work on those cores. Each cell has two such runs.

| Variant | Write p50, ms | p90 | p99 |
|---|---|---|---|
| Default | 24.9, 25.4 | 70, 69 | 149, 189 |
| **Short slices** (chosen) | 22.1, 21.0 | 68, 66 | 162, 158 |
| ... and the compilers at a nice value of 10 | 18.9, 18.8 | 58, 56 | 155, 118 |
| Only the compilers at 10 | 21.5 | 59 | 163 |
| Slices of 0.1 ms, and of 0.7 ms for background tasks | 22.6 | 69 | 143 |

**The median fell by a seventh, and the p99 did not clearly fall.** Its writes wait for collections, which took up to 60 ms on the saturated cores, after up to 60 ms for reaching the safepoint. The compilers keep their priority, because an overloaded node needs them.

Wrong conclusion: with one variant per night, short slices seemed to halve the p99. The machine's other load had fallen meanwhile.
