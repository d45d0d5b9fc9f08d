# Hedging the sweep of a slow leader

**Problem.** On 400 machines the night's sweep took 5.9 s on the median shard, 8.3 s at the 90th percentile, 12.8 s at the 99th, and 34.5 s on the
slowest. The last load waited for its limit of 30 s. About ten machines lost 50 to 70% of their CPU time to other guests for minutes at a time, and
requests took half of the rest.

| Option | Why not, or result |
|---|---|
| Return without waiting for the last shards | The pass needs the same merged rows, so the wait would only move |
| Hand the shard to another leader | It interrupts requests, and in the middle of an upload every node would read its input again |
| Sweep the committed loads early on idle nodes | By estimate 3 s. It does nothing for a slow node, which is never idle, and writes each delta twice |
| Hedge after 1.3 times the follower's own time | It would repeat 13% of the sweeps. Each reads a follower's shard from the disk, and displaces the cache before the pass |
| **The follower offers, and the leader compares that with its progress** | Chosen |

A compaction's input is fixed by a log command, so any replica can compute it. A node that has finished its own offers that duration, at least 2 s.
The leader accepts one offer if its remaining time, extrapolated from the swept changes, is longer. It then fetches the follower's files and
proposes them. The first result in the log counts, and the other sweep ends at its next segment unless a reader waits for it.

## Measured

Three nodes with one core and 2 million rows each, 30 feeds. From the last staging on, one node was stopped for 140 of every 160 ms. One run each:

| | The healthy nodes' sweeps | The slow node's shards are compacted after | Merge |
|---|--:|--:|--:|
| Without hedging | 1.6 to 2.2 s | 21.6 s | 33.3 s |
| With it | 1.4 s | 6.5 s | 15.2 s |

The hedges began after 4.2 s, because the leader had not finished one segment, and took 2.0 s. All files were cached, which a follower's are not on a
real cluster. A node at half speed was not hedged, and finished 2 s after the others.

Wrong guess: that busy loops on its core would slow a node in proportion to their number. Linux first divides a core among sessions, so five loops took
half of it. For the same reason, the nice values of a node do not protect the requests of another node on the same cores.

The slow node still reads its own part of each feed, and encodes and counts its shards' rows. On 400 machines it finished sending after 66 s, and the median node after 38.

## One compaction at a time

On 64 machines the median node swept its two shards in 4.5 s, and the slowest four in 9 to 12.5 s. They swept both at once, so a hedge of one shard gained nothing, and a follower offered the time of two shards for a hedge of one.
Hedges took 2.5 to 3.7 s, and yet some slow shards got none.

A node now sweeps one shard at a time on both cores, if the shard has enough segments for that. A slow node finishes the first in half of the time. The second is still waiting when a follower offers, and is then expected to take as long as it has waited.
Offers are repeated every 100 ms instead of 500.

Pausing a hedged sweep would end at about the same time by calculation, but a merge may not wait while it holds its locks.

At `7bcbdc2e` on 64 machines, this step took 8.5 and 11 s, against 10 to 12.5 s on others before. The slow nodes needed 8 s. The 11 s were those of a node that had taken over a third shard.

**The median node became slower:** 5.4 and 5.7 s instead of 4.3 to 5.1, because writing the files leaves a core idle for half of its time. The next sweep therefore now starts when the last one has ended, beside the writing of its files.
**That gained nothing visible:** the median node took 5.3, 5.6 and 6.3 s in three later nights, and the whole step 9 to 9.6 s. So the idle core was probably not the cause, and the gain of the series itself is only that of the slowest nodes, about 2 s.
