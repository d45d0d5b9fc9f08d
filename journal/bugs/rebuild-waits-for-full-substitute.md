# A lost node's replicas went to a full disk, and stayed there

**Found by** independent tests of 0.3.0.

**Symptom.** Three shards still had two replicas 145 s after a loss, although each could have used a node with space.

**Cause.** The planner ignored `has_nearly_full_disk`, and never reconsidered a substitute.

**Fix.** Such a node has the health `FULL`. It is a substitute only as a last resort, and an incomplete copy to it is redirected if another node has
space. Copies to a node of the group's target are not redirected: deleting the partial copy frees the space, and the move would start again for ever.
The progress of a resize no longer expects a full node to lead, which could also hold up a split.

**Cost.** Space ranks before zones, so a rebuild may put two replicas into one zone until the lost node is replaced.

**Test.** `RebuildBesideFullDiskTest`.
