# Reads and writes on a prepared shard

## Problem

Between its prepare and its finish command, a shard does not know whether the operation has committed,
while another shard may already show the result. A read that answers from the old version could follow
a read of the new one, which breaks P2.

## Options

These were compared by reasoning. Only the last was built.

| Option | Why not |
|---|---|
| Block requests until the finish command arrives | Every request would wait for the slowest of 800 prepares, and for a whole failover if one shard has no leader. |
| Send the table version with each request | It orders one client's reads, but not those of two clients. |
| Ask the controller, and cache "undecided" briefly | A cached answer is older than the request, so the anomaly remains for that long. |
| Ask the controller for each request | Chosen. |

## Details that matter

- The first idea was to test for "prepared" on the leader before proposing a write. A new leader that
  has not yet applied the prepare command would pass that test. The state machine makes the test
  instead, and returns `DecisionRequired`. The leader then asks the controller and proposes the write
  again.
- That made every request on a prepared shard take two Raft round trips. A leader that already knows
  that it is prepared now asks first, and the state machine's test remains as the guard. In the
  simulator, with 5 nodes and shards held in the prepared state, the mean latency of a write fell from
  5.2 to 4.0 ms and that of a read from 5.0 to 4.1 ms. Both take 2.2 ms on an idle shard.
- Requests may share a question only if they arrived before it was sent. `DecisionFetcher` therefore
  queues them for the next question. The controller sees one question per node at a time.
- A shard that learns the decision this way applies it without a retention list. An older retention
  message could then release the new pass's snapshot, so an operation becomes subject to retention only
  with the coordinator's own finish command.
- A read of a pinned version that the shard already has needs no question.
