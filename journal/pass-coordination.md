# Coordinating a pass

## Problem

A pass over 10 million rows has a budget of 2.5 s, so its fixed cost must be tens of milliseconds. At
400 nodes the coordinator must notice a lost node quickly, and yet must not restart the pass whenever
one of 400 JVMs pauses.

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
progress, and a node sends a heartbeat every second unless its replicas have changed: 600 messages in all.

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

A lost node still restarts the computation from the beginning, because there are no checkpoints.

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
markers. At most 64 calls are now in flight, and the lease starts after the markers.
