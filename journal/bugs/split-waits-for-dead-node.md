# A split never ended if a node died at its start

**Found by** independent tests of 0.3.0.

**Symptom.** One of five nodes died just before `cluster split`. The split was incomplete after 170 s, although the node's replicas had been rebuilt.

**Cause.** A replica starts only once all other voters have reported their logs, and the dead node was an initial voter of the new groups.

**Fix.** Once a rebuild has replaced an initial replica of a group that has never held a table, the controller tells that group's replicas to take the
node's disk for empty, as `declare-lost` would. Planning the groups again would have reused their numbers for other initial members, while the first
ones may have started.

**Cost.** One new message, from cluster version 9. The split still waits for the rebuild delay of 60 s, and for a node if two of a group's three are
dead.

**Test.** `UnusableReplicaTest.splitEndsAlthoughANodeOfItsNewGroupsHasJustDied`.
