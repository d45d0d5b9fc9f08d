# One killed node made a shard unreachable during a resize

**Found by** the examination of a run of `bench/resize_faults.py` in which 177 requests had failed. That run's logs were gone, and a repetition of its seed failed no request.
So the simulator ran the script's pattern: one fault of 5 s every 10 s, with the slowest write recorded. A second variant kept killed nodes down for 20 s, which is how long a start
can take when 30 JVMs share four cores. The existing scenarios check no latency, and so had passed.

## Causes

**Moves continued beside a dead voter.** A shard moved from `[0, 1, 2]` to `[3, 4, 5]`, and node 3 was killed just after it had joined. A move with a node that is down counts as not worth
completing, so that the next one can replace that node. But the next ones replaced the two healthy replicas instead, one per second. Nodes 4 and 5 could not join, because a new replica
needs every voter's report. Nodes 1 and 2 still had a leader and a majority, but were outside the placement, where no client looks. The shard was unreachable until node 3 returned, or would have been rebuilt after 60 s.

**A client left a leader as soon as the map did.** A leader outside the placement hands over within about 2 s, and served anybody who still had the old map. All others waited.

## Fix

- A move drops a running voter only if all replicas that it keeps are running voters. `ResizeTest.shardStaysAvailableWhileANodeThatItHasJustMovedToIsDown`.
- A client keeps its leader until that refuses it, unless the node has been removed. `LeaderRouterTest.followsALeaderOutsideThePlacementUntilItsHandover`.
- A leader outside the placement does not wait for the 5 s between two handovers. One that had just handed over, and was elected again after its successor's pause, was unreachable for that long. It has no test of its own.

A leader's address in each answer to a probe would not have sufficed: nodes 4 and 5 knew no leader.

| Build | Slowest write of each seed with faults of 5 s, in s |
|---|---|
| `89c09be8` | 1.9, 1.8, 5.5, 1.8, 1.8, 1.9, 2.9, 4.7, 2.0, 2.3, 1.9 |
| The first two changes | 1.9, 1.5, 0.0, 3.0, 1.8, 1.8, 1.8, 4.7, 1.3, 2.3, 2.0 |
| **All three** | 1.6, 1.6, 0.0, 1.9, 1.8, 1.8, 2.0, 2.0, 1.3, 2.3, 1.6 |

A seed's faults hit other moves after each change, and an election takes about 2 s. With kills of 20 s, requests still fail in the seeds in which two nodes of a small cluster are down at once, or one
[restarts beside a dead one](../design/restart-beside-dead-node.md). Which of these causes the original run had is unknown.

## The split that held its lock

The repetition did show this: three splits took 53 s, 121 s and over 200 s, for tables of at most 200,000 rows.

| Cause | Change |
|---|---|
| A table with many retained passes had 130 small files per child. Sixty children with three replicas make 23,000 transfers, which took most of a minute on four saturated cores | None. It is 800 files per node |
| Each later round took about 3.5 s, so none reached 250 ms, and every attempt ran five. The last round then timed out after 1 s, and after 2 s in the next attempt, each time pausing the writes in vain | The rounds end once their time no longer halves. The last one may take twice as long as its predecessor, up to 8 s |
| The shrinkage began during a split. Its moves changed the controller's leader and the shards' leaders, and each change discarded an attempt or a shard's parts. The split aborted after eight attempts | Moves wait for an undecided split, as splits already waited for moves. Rebuilds do not |

With rounds of 1.5 s in the simulator, a split needs 3 rounds instead of 12. `SplitTest` has both cases.
