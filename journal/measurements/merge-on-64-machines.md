# Where the merge's time goes on 64 machines

Two runs with 640 million rows on two-core machines, on different hosts. The limit is [about 8 s](time-on-400-machines.md#the-other-steps), and five times the speed of `703d3f02` would be 24 s.

| Second at which the step had ended: half, 90%, last | `02d6793b` | `401d5168` |
|---|---|---|
| Reading the 30 parts | 8.5, 12.9, 20.8 | 7.0, 10.8, 20.0 |
| The last commit | 28.5 | 25.5 |
| The sweep | 34.3, 37.6, 46.0 | 30.1, 32.4, 35.8 |
| **The merge** | **43** | **38** |
| MB sent per node | 581 | 311 |

| CPU-seconds of the mean node | `02d6793b` | `401d5168` |
|---|--:|--:|
| Generating and sending rows | 2.8 | 3.1 |
| Encoding, counting and serving files | 5.8 | 7.4 |
| Sweeping | 6.9 | 6.3 |
| Bulk network threads; downloads | 3.1; 0.9 | 2.1; 1.9 |
| Optimizing compiler; collector | 2.6; 1.6 | 2.2; 1.3 |

**The merge takes as long as the slowest machine needs for all of its work.** In both runs, a few machines lost 30 to 45% of their CPU time to other guests, and were hardly ever idle. Half of the
cluster's cores were idle from second 8 to the commit. The 5 to 8 s between the last part and the commit are no coordination: the slow machines encode and count their backlog. The
steps of all commits took 3.7 s in all, and the last commit 0.3 s.

The stolen time of the preceding 30 s is an uncertain predictor. In the first run, five of the eight machines with the most were among the six slowest, and one was the 55th. In the second,
the machine with the last sweep had lost only 13%.

## Changes

| Change | Its own figure | In `401d5168` |
|---|---|---|
| Row blocks are compressed between machines | 587 to 264 bytes for a whole row, for 3.0 µs; 296 for 5.0 µs in the blocks of 400 machines | Yes |
| So are the feeds' segments, and patches | 327 to 172 bytes for 1.3 µs per follower | Yes, and all other small files |
| Deltas, indexes and change records are not | They shrink to 76%, 100% and 100% | No |
| The index check waits for the compaction | It had joined the slow machines' sweeps, so hedges could not end them. The pass's first phase took 1.2 s instead of 3.1, beside other changes | Yes |
| A load's count tests only its matched rows for edits | None: 116 ms before and after, with a few thousand edits. It is meant for a day of writes, and that was not measured | Yes |
| The count does not verify the blocks of a key that matches | 700 to 620 ms for 255,000 upserts, in one profile each | No |
| A follower offers a hedge while its own compaction still replicates | That step takes 1.3 s on the median machine. The gain was not measured | No |

**Compression halved the bytes, but saved no measurable CPU time.** We had expected 2 s, from 14 to 19 ms per MB on this network. It stays for the clusters whose network is the limit, as on 400 machines.

A hand-written copy loop for row blocks took the same 100 ms as protobuf's stream, and was removed.

## Not built

| Option | Why not |
|---|---|
| Return from the load before the sweep | The pass needs the merged rows. Its marker would also precede the compaction, so a follower that takes a worker would have to sweep |
| Merge the committed loads early on idle nodes, so that they can hedge sooner | By estimate 3.5 s, for 60% more sweeping and another heuristic |
| Store a load as its differences from the stored rows | It would save the encoding and two thirds of the replication. But each feed would read the whole table, which a dense node has on its disk |
| Compare row hashes instead of cells | Half of the feeds lack columns, and a collision would lose a write |
| Symbol tables in a feed's segments | 136 bytes less for 1.4 µs without the training; zstd saves 155 for 1.3 |
| Warm up the load's path | The compiler's 1.9 s are spread over hundreds of methods, and a third is recompilation |

## What stands in the way

A node needs about 28 CPU-seconds, and its profile is flat: the largest part, comparing cells, has an eighth of it. The slowest machine has about 0.8 cores for that. Reaching 24 s
needs the slow machines' shards to be led elsewhere before the merge starts.

The initial load is the same case. In the first run the median machine took 101 s and the last 176 s. A row takes 10 µs, of which the generator has a third, and the replication adds half as much again.
