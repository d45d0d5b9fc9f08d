# The report of a replaced node's former process let one lost disk lose writes

**Found by** the tester of the operator's tools.

**Symptom.** Node 2 moved to a new address, and its old machine booted again. Nodes 1 and 2 acknowledged 300 rows while node 0 was paused.
Node 1 then started with an empty disk and its outdated cluster directory, took node 2's report from the former process, and elected
node 0. Nearly all of the rows were lost.

**Cause.** A node's identity was the cluster id and the node id.

**Fix.** The shard map counts each node's moves, and a report carries the counts that its sender knows for the group. `StaleDiskGuard`
disregards a report that it requested under a lower count than any other report or the local map shows. Comparing addresses in the handshake
cannot do this: neither node 1 nor the former process knows of the move, and the report precedes the first contact with a node that does.
The former process also [ends](former-process-reported-up.md) as soon as it hears of the move.

**Test.** `FormerProcessTest`.
