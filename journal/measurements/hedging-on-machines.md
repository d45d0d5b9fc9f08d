# Hedging on separate machines

## Question

Hedging and the replay by two neighbors have run only on local nodes with under a million rows each, whose files were all cached and whose logs never spilled.
With 10 million rows per node, and a network:

1. Does a standby's replay match, and catch up with the pass?
2. What does a node cost that slows to a quarter, or is destroyed late in the pass?

One machine has no memory for several such nodes beside a real network. 24 machines give each node distant peers, and a few of them are slow by themselves.

## Result

One run of `b8587bde` with seed 63012, whose checks passed: the load took 143 s, the first pass 66.5 s, the merge 30.6 s and the nightly pass 25.8 s. The machines cost 17 core-hours.
Dry runs of the nightly pass followed, without requests. Each had the same number of rewrites.

| Dry run | Seconds |
|---|---|
| With hedging | 30.5, 46.5, 21.7, 27.5 |
| Without (`move=false`) | 20.6, 25.6, 24.3 |
| With hedging; one node at a quarter of its speed after 7 s | 33.5 |
| With hedging; one machine cut off after 15 s | 49.0 |

**Hedging lost without a fault.** A pass started 7 to 15 standbys, many in its first seconds. They slowed their own machines, whose workers were then hedged in turn.
Local runs had not shown that, because their nodes have equal speeds.

**Correction:** we first took every dry run for one attempt, because the output did not show attempts. The logs show two or three in four of the nine, after replays that differed.
That inflates the figures with hedging and with the cut.

## Question for 64 machines

With the replay's fixes and a limit on the standbys, is hedging harmless without a fault? And how have the merge and the nightly pass changed since the 56 s and 42 s of the last run at this size?

## Result on 64 machines

One run of `02d6793b` with seed 63014, whose checks passed. It cost 47 core-hours. The hosts took 10% of the CPU time, and the idle write p99 was 64 ms. No earlier version ran on these machines.

| Seconds | `e39ed568`, on other machines | `02d6793b` |
|---|--:|--:|
| Load | 238 | 183 |
| First pass | 85 | 121 |
| Merge | 56 | 43 |
| **Nightly pass** | **42** | **43** |
| Night | 102 | 91 |

The nightly pass's limit is 2.3 s, counted as [on 400 machines](time-on-400-machines.md): 0.9 s of CPU, 1.0 s for 96 MB, and 0.3 s for 83 barriers. The columns are as there.

| Phase | Rounds | Half, s | 90%, s | Last, s | With the transfer, s | Computing | Compiler and collector | Sending | Requests | Disk | Stolen | Waiting |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Open | 2 | 0.1 | 0.6 | 3.1 | 3.1 | 14% | 7% | 11% | 4% | 2% | 10% | 51% |
| Difference | 2 | 0.6 | 1.2 | 1.6 | 1.7 | 45% | 6% | 9% | 3% | 0% | 9% | 27% |
| Count | 6 | 1.8 | 3.4 | 6.8 | 8.0 | 30% | 7% | 15% | 3% | 0% | 12% | 32% |
| Inference | 67 | 9.5 | 13.5 | 22.3 | 24.3 | 17% | 6% | 16% | 3% | 1% | 10% | 46% |
| Stage | 5 | 0.2 | 0.5 | 1.3 | 1.6 | 25% | 9% | 12% | 3% | 1% | 8% | 43% |
| Recheck | 1 | 1.1 | 1.5 | 2.8 | 2.9 | 30% | 8% | 21% | 5% | 1% | 10% | 26% |
| **All rounds** | **83** | **13.3** | **20.7** | **37.9** | **41.6** | **22%** | **7%** | **16%** | **3%** | **1%** | **10%** | **41%** |

The last machines' threads did not run for 15.9 s, needed 5.7 s more CPU time, and started 4.7 s late. One machine caused 7.7 s of the tail.

- **Hedging showed no gain, and no collapse.** Dry runs without requests took 28.4 and 34.2 s with it, and 27.5 s without. A pass started at most eight standbys.
- **The slowest machine could not be hedged.** All four replays of its workers differed in their first two rounds, and no other replay did. Its default heap was 3,605 MB and its
  neighbor's 3,604 MB. We suspect the memory budget, which derives from the heap, but did not test that. The budget should be part of the worker's plan.
- **Direct lookups wait for the slowest machine too.** In the first pass, the mean worker waited 14.7 s for them, and in the nightly pass 3.5 s. With rounds, at 400 machines, it was 0.2 s.
- **A second dry run without hedging used the full plan, and took 87 s.** It began 0.2 s after two slow nodes had started to hand over their leaders. The cause was not isolated.
- In the merge, half of the machines had read their feeds after 8 s, 90% after 14 s, and the last after 20 s. The commit ended at 28 s, and the sweep at 34, 38 and 46 s.

## What stands in the way

The median machine's own 13 s already exceed the goal of 12 s, and the [CPU profile is flat](pass-cpu-on-real-nodes.md). The tail adds 17 s here and 55 s on 400 machines. Moving a whole worker
cannot remove it: most stalls last a second or two, on a different machine each time, and an adopter has 1.5 times the work.
