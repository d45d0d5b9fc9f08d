# What a dense node's slow requests wait for

[dense-night.md](dense-night.md) left the cause of the p99 open. These runs have one node, one core and one replica, with 45% of the dense rows and memory (15 million, 1,843 MiB) and the full request rates: 333 reads and 167 writes per second through
pgjdbc. They start from a saved table after a restart, and have no checks. The machine was shared, at a load of 35 to 100. **Nothing was changed as a result, and both goals stay missed.**

| Run | Merge, s | Pass, s | Read; write p99 in the merge, ms | In the pass |
|---|--:|--:|--:|--:|
| A profiler at 10 ms | 63 | 85 | 61; 76 | 40; 48 |
| The next night, with a scheduler trace, at a load of 100 | 69 | 117 | 455; 493 | 65; 89 |
| That night with a profiler at 2 ms | 91 | 209 | 228; 238 | 40; 46 |
| That night on three cores, with three times the requests and the same memory | 31 | 56 | 72; 92 | 917; 940 |

## Where the core goes

CPU seconds of the first run, from the threads' `schedstat`.

| Threads | Idle, 10 s | Merge, 63 s | Pass, 85 s |
|---|--:|--:|--:|
| Requests: Raft executors, prefetch, SQL sessions, network, timers | 4.4 | 24.6 | 37.4 |
| Loads, sweeps and the pass, as far as their threads outlived the step | | 29.0 | 34.8 |
| Compiler | 0.1 | 3.5 | 4.9 |
| Collector | | 3.1 | 4.2 |

A request costs 0.8 to 0.9 ms, with about 14 context switches and 1.1 to 2.1 major faults. The profile is flat: no method has 4%. Removing the second lookup of a prefetched row would save about 3% of the core, by the profile.
So requests take 40 to 45% of the core, and a pass of 90 s at the full size would have 50 s for work that takes about 100, by extrapolation from these rows. It needs cheaper requests or a cheaper pass.

## The stalls

| Suspect | Measurement |
|---|---|
| Collector pauses | 4 to 6% of the time, the longest 55 ms. Most probes of over 30 ms overlapped none, or only briefly |
| Locks of low-priority threads | Of the waits of over 8 ms that JFR recorded, 0.13 s were for such a thread. Over 7 s were for `TableState`, among request threads, and include pauses |
| The disk | In 25 s of the merge, 8 waits of a request thread took over 12 ms |
| One long task | In the windows with slow requests, the core was 90% busy, and no request method stood out |
| **The share of the core** | In most of those windows, a third to a half went to the compiler, concurrent marking and the background threads |
| **Eviction** | In the longest ones, at the end of the merge and in the pass, the requests' own lookups filled the core, probably with page faults |

Twelve threads at nice 10 together outweigh one request thread, and the compiler and the marking run at its priority. A request that needs 45% of the core then queues. A script changed the priorities every 2 s during one night, in random order.
Each cell has 4,600 to 8,300 requests.

| Background threads | Compiler and marking | p99 in the merge, ms | In the pass |
|---|---|--:|--:|
| **Nice 10** | **Nice 0** | 55 | 20 |
| Nice 19 | Nice 0 | 45 | 53 |
| `SCHED_IDLE` | Nice 0 | 87 | 36 |
| Nice 10 | Nice 10 | 54 | 21 |
| `SCHED_IDLE` | Nice 10 | 30 | 94 |

Four stalls of 140 to 200 ms decide the last column, whichever setting they hit. No setting reaches 25 ms in both steps, and the best one in the merge would let any other process on the machine starve a pass.

Untried: keeping the key indexes out of the page cache's eviction. They take 7 bytes per row, and in the idle profile they had more samples in page faults than the row copies.
