# Coordinating a pass

## Problem

A pass over 10 million rows has a budget of 2.5 s, so its fixed cost must be tens of milliseconds. At
400 nodes the coordinator must notice a lost node quickly, and yet must not restart the pass whenever
one of 400 JVMs pauses.

[work-balancing.md](work-balancing.md) has the later changes: reading followers, and detecting a lost machine sooner.

## Detecting completion and loss

| Option | Result |
|---|---|
| One long RPC per worker | A lost response or a power loss goes unnoticed until a timeout as long as the pass. Not built |
| Job state in the node heartbeats | Completion waits for the next heartbeat, 250 ms to 1 s. Not built |
| **One long poll per worker** | The result arrives at once, a closed connection shows a crash at once, and the same poll is the worker's lease and the progress report |

The silence timeout is 8 s, and grows for a node that exceeds it repeatedly. A fixed one would restart a pass for ever on a
machine whose pauses exceed it. It first grew with the attempt number instead, so attempts that had failed
for other reasons delayed the detection of a machine that was really gone.

At 400 nodes, 1,000 polls and 1,000 heartbeats per second cost the controller's leader 0.4 of its 2 cores
and made it the slowest worker. Polls are now held for 2 s instead of 400 ms, except the one that reports
progress, and a node sends a heartbeat every 2 s unless its replicas have changed: 400 messages in all.

## Where a shard is read

The first assignment balanced shards over all caught-up replicas. It was removed before it ran:
followers learn of a commit up to 0.7 s late, which would have been the pass's largest fixed cost.
Shards are read on their leaders. Preferred leaders are even, and from five nodes on the two shards of
one leader have no follower in common, so after a loss the busiest node has three shards, not four.

Reading on the leader first meant that the leader also had to stage. One election during a pass, after
a pause of about two seconds on any node, failed that worker with `NOT_LEADER` at the very end and
repeated the whole pass. Now the worker writes the patch anyway and the new leader fetches it.
`PassCoordinationTest` pauses a node for 6 s in mid-pass and expects one attempt.

## A change of coordinator

At first a new controller leader cancelled its predecessor's workers and started again. With 400 nodes on
64 busy machines, leaders that stepped down after a stall restarted passes although no worker was lost.
Now a job's id is a hash of the operation id and the attempt number, so the new leader can derive it, ask
any worker for the list of workers and poll them. It needs no extra record. The cost: if the old leader's
machine is really gone, the new one waits for its silence timeout before it restarts the pass.

A lost node still restarts the computation from the beginning, because there are no checkpoints. Two
nodes then scan three shards in place of two. Splitting a shard between its replicas would even that out, and
could also favor fast machines. It was not built: replicas compact independently, so they would have to divide
rows by key and merge two patches, and a follower's segments are not in the page cache.

## Fixed cost

A pass makes four controller commits (open, attempt, decide, close), four commits on each shard in
parallel (marker, stage, prepare, finish) and two calls to each worker.

On 16 two-core machines the marker and the prepare took 0.02 s each. A whole pass over three rows on 8 nodes
took a median of 0.18 s, but on a machine with a load average of 97, where no phase exceeded 26 ms.

The finish step first took 0.9 to 1.7 s at 10 million rows per node, because its response counts the
superseded rewrites, and each shard looked up every rewritten row to do so. It now looks only at the rows
that have changed since the marker.

The steps first went to all shards at once. At 1,000 nodes that meant 1,000 simultaneous TLS handshakes on
the controller's leader, the controller had no leader for 20 s, and a load's lease expired during its
markers. The lease now starts after the markers, and the steps go through delegates; see
[thousand-nodes.md](../measurements/thousand-nodes.md).

The commit starts a compaction on every replica, so we expected the count to gain from running at normal
priority (`7213d17`). In alternating runs of `bench --nodes 4 --rows 4000000` on a busy machine, the commit took
0.23, 0.50 and 0.26 s with that change and 0.33, 0.24 and 0.67 s without. It was removed again.

With delegates, on 100 machines with 500,000 rows each, the snapshot took 0.03 s, prepare 0.04 s and commit
0.16 s; [broken-links.md](broken-links.md) has the command.

## Open, stage and commit of the nightly pass

| 64 machines, single runs, seconds | Open | Stage | Recheck | Commit |
|---|--:|--:|--:|--:|
| `9541c1cf` | 1.41 | 1.73 | 1.25 | 2.08 |
| `c2dae0b9` | 0.98 | 1.43 | 0.91 | 0.32 |

We suspected the sequential Raft commits, but the marker took 0.02 s and the prepare 0.04 s, so the protocol is unchanged. The time was CPU work
and the patch's bytes. These changes lie between the two rows, and none was measured alone:

- `c1455509` encodes a rewrite once, and does not exchange the decision of a single row.
- `1e6d4fc8` and `55b15c57` read a patch's keys and old values in batches, whose cache misses overlap.
- `81afd2a9` replicates the patch during the recheck, finds the superseded rewrites by one join, and defers compaction until the decision.

A profile on 16 machines led to two more. Their gains are estimates from that profile, and were not measured alone either:

- `10ce3b78`: the open phase read all row histories twice on one thread. It now stops once the plan is decided (0.15 s).
- `1f78925e`: summing the decisions leaves one core idle, whereas the recheck competed with the replication. It now uses that core (0.25 s).

| Untried | Evidence |
|---|---|
| Compress a patch's chunks | A node sends 26 to 28 MB during the recheck. zstd level 1 shrinks a patch 1.68 times at 225 MB/s |
| Send the patch to one follower first | It halves those bytes before the commit, but each shard then waits for one machine instead of the faster of two |
| Verify the index's checksum beside the staging | It is 0.9% of a pass's samples, on one thread and before a round |
| Remember how fixed shares divide the shards | Two of the open phase's four rounds |
| Release the workers during the prepare | One call to every node precedes the prepare |

## Counts that arrive after the commit

A client waits at most 5 s for the shards to apply a commit, and the counts that only they know were then
reported as 0. Waiting longer would hide a commit for as long as one shard has no majority. The pass is now
marked `counts_pending` until it closes, and those counts are shown as unknown.

## Disk use under a schedule

A 10,000-row table was still growing after 200 scheduled passes. We suspected the one-hour lease of new files,
but a listing showed replaced segments being deleted after about two minutes. Two bounded effects multiply:
such a table is compacted every 8 s, so retained snapshots and checkpoints hold about 12 copies of it, and each
copy grows until every cell carries a write position. In `bench churn --rows 10000 --write-rate 2000
--scheduled-passes 700` on 3 nodes, a node's data was 71 MB after 100 passes and 112 MB after 300, and stayed
between 120 and 143 MB from pass 400 on. Only the rewrite log keeps growing, by 7 KB per pass.
