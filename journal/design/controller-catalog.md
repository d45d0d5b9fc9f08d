# The controller's state

## Problem

The controller's state is read by RPC handlers on network threads, by coordinator tasks and by long
polls, while Raft applies commands on its own executor. It changes rarely: a pass writes four records.

## Options

| Option | Consequence |
|---|---|
| Mutable state, every read on the Raft executor | Each read queues behind an fsync. Not built |
| Mutable state under a lock | Tasks must not wait while they hold a lock, so each reader copies what it needs. Not built |
| **One immutable protobuf message, replaced by each command** | Any thread reads it, it is its own checkpoint, and commands are pure functions that `CatalogTest` runs without Raft. A command copies the table's list of pass pointers |

Operation ids and table ids are the log positions of the commands that create them, so the state needs
no counters.

## What went wrong

The first version published whatever the state machine currently held. In the simulator, 6 of about
8,000 seeds ended with `table "history" does not exist` or `has no pass 6`. The first guess was lost
Raft entries, but the logs of all three replicas were complete. The three seeds that were examined had
one thing in common: a full disk on the controller's leader. That restarts the replica inside the
process, the replica replays its log from a checkpoint, and a long poll that had passed its read
barrier earlier was answered from one of the replayed states.

Failing the parked polls on a restore would have fixed the symptom but left the same race for every
other reader. Committed states never become false, so `CatalogWatch` now ignores any catalog older than
the one it has published. The three seeds passed with only that change.

## The shard map

A full map has 2,000 entries at 1,000 nodes, and sending it to every node grows as the square of the
node count. Every process computes the initial placement itself, and only changed groups travel, in
heartbeat responses. A greedy placement that balances loads exactly would cost each process a scan of
all nodes per replica; the ring needs a few steps. With zones of very different sizes the ring loads the
small zones' nodes more, as any placement that spreads replicas over zones does.

`cluster status` first judged a node only by the replicas that the node reported. Reading a failed seed
showed that a node with a new disk reports nothing about replicas that had been moved to it, so an
operator could have seen "ready" and replaced a second disk. That was a real gap, but a wrong guess
about the seed, which still failed: its cause was a leader outside its shard's placement.
