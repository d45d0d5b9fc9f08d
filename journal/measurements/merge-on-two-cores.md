# The load and the merge on two cores, and on 24 machines

## One node

    fdrepair bench --cluster DIR --rows 6000000 --nightly --write-time 3s --skip-checks --write-rate 250 --read-rate 250

The node had two pinned cores and a heap of 3,600 MB, and no replicas. The versions alternated with seeds 7331 to 7333, on a machine that other work kept
very busy, above all in the second run of `703d3f02`. The new version had all changes to loads up to `fcf4904f`.

| Seconds | `703d3f02` | New | Ratio of the medians |
|---|---|---|--:|
| Load | 55.8, 52.4, 46.9 | 30.3, 25.3, 23.5 | 2.1 |
| First pass, 10 s after the load | 15.9, 17.4, 11.4 | 19.3, 24.2, 23.4 | 0.7 |
| Both | 71.7, 69.8, 58.3 | 49.6, 49.5, 46.9 | 1.4 |
| Merge | 15.2, 14.9, 10.4 | 5.5, 6.4, 5.4 | 2.7 |
| Night | 23.0, 25.4, 15.7 | 10.3, 12.1, 9.9 | 2.2 |
| Write p99 during the merge, ms | 19, 359, 14 | 22, 41, 24 | |

The load is twice as fast only because the [warm-up](../design/multi-core-loads.md) now follows it, and a first pass that starts at once pays for that.
About a tenth of the merge's CPU time was saved in the benchmark's own generator.

## 24 machines

One run at `b8587bde`, with 10 million rows and two cores per machine, and none of `703d3f02` beside it. The merge took 30.6 s, with a write p99 of 62 ms.

| Second at which the step had ended | Median | 90% | Last |
|---|--:|--:|--:|
| Reading the 30 parts | 6.5 | 8.3 | 15.5 |
| Encoding the last load, which needs every node's part | 15.8 | 15.9 | 19.7 |
| The last of 10 commits | | | 20.4 |
| Sweep | 25.3 | 27.8 | 29.7 |

The commits no longer count: they end 0.7 s after the last upload. A median node needs about 13 s for its own work, and the rest is waiting for the slowest one,
which first reads and encodes at a third of the speed. Four shards were hedged. The mean node read 380 MB from its disk during the sweep.

**Five times the speed of `703d3f02` is not shown.** It took 120 s on 64 machines, so the goal is 24 s there. The slowest machine's own reading and
encoding stand in the way, and then the sweep's CPU time.
