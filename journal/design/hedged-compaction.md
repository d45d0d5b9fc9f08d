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
