# The time of an index build

## Problem

On 64 machines with 10 million rows each, 0.3.0 took 54 s to build the retained index, and `703d3f02` 26 s. The suspects were the [save](durable-index.md) and its pauses, whose shares nobody had measured.

The nodes' logs have them. These are the two builds of one run of `3d878d91` on 64 machines, and builds of 5 million rows on two local nodes with four cores in all.

| Seconds | Indexing | Saving, on the last node | Build |
|---|--:|--:|--:|
| 64 machines, the first build | 52 | 21.5 | 74.0 |
| 64 machines, the second build | 27 | 13 | 39.8 |
| Local, beside the warm-up | 7.3 | 5.5 | 12.8 |
| Local, after the warm-up | 2.0 | 1.2 | 3.2 |

There were three causes:

1. **The warm-up ran beside the first build.** It paused only for jobs that a client waits for, and since 0.3.0 it follows the load instead of running during it. The slowest machines finish it last, and the build waits for
   them in every round. Three of them were also still compacting.
2. **The pause was four times the whole batch, including its wait for a core.** The saving thread has the lowest priority, so a busy machine paused for reasons that had nothing to do with its disk.
3. **A disk that was merely slow got the same factor.** It then worked for a fifth of the time, and the build waits for the slowest.

## Changes

The warm-up pauses for every job. The pause follows only the fsync: four times its time, but at most 40 ms more than it, and at most 2 s. A fast disk therefore writes no faster than its fsyncs allow with the old factor, and a stalled one is
still idle for half of the time.

| Seconds, one run each | Machines | First build | Second build | Its save | Slowest write in a build, ms |
|---|---|--:|--:|--:|--:|
| `703d3f02`, which saves nothing | A | 26 | | | |
| `3d878d91` | B | 74.0 | 39.8 | 13 | 272 |
| 0.3.0 | C | 96.2 | 34.5 | | 233 |
| `7aff034e`, with `verify` before the first build | C | 28.1 | 25.7 | 4.3 | 127 |
| `7bcbdc2e` | C | 37.9 | 25.8 | | 194 |

The second build has no warm-up beside it, so it shows the pauses' gain alone. **A first build that directly follows its pass still takes longer than 26 s.** In the last run, the slowest machine was compacting the pass throughout the build,
and its compiler was busy. `703d3f02` has not run on these machines.

Two local nodes with 4 million rows, alternately, at a load average of 115 to 190. The background threads compete with other work there, so only the factor of the first build means anything.

| Seconds | First build, directly after the first pass | A later one |
|---|---|---|
| `703d3f02` | 12.2, 5.9, 10.9 | 3.4, 2.5, 2.6 |
| `7bffd69a` | 4.4, 2.7, 3.4 | 5.0, 2.7, 2.7 |

**The warm-up's work has only moved.** It now ends later by the time of the build and of its copies, and a night that starts at once would meet colder code.

## Not built

Keeping the arrays on the heap until they are saved would spare the scratch files: their zeros, page faults and checksums are about 12% of the build's CPU time. But a pass that cancels the save would then find 540 MB of its heap taken.
Writing the arrays straight into their file would also spare the save's 20%, and needs another format.
