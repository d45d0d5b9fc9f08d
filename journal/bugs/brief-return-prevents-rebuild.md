# After a lost node's brief return, a second loss was never rebuilt

**Found by** the tester of the core.

**Symptom.** Node 4 of five was lost and rebuilt, returned, and died before its replicas had moved back. Then node 3 was lost. Four of ten shards stayed at two replicas.

**Cause.** The move back removes the substitute from the placement at once, while it remains a voter. The planner counted one running node of three in the placement,
and concluded that the group could not commit a change.

**Fix.** It also plans a rebuild if a majority's worth of nodes report an active replica. It then chooses a node without one, because a new replica on the substitute's
node would first need the removal of a voter that the majority depends on. In a cluster of four nodes there is no such node, and no third copy either.

**Test.** `MembershipTest.secondLossIsRebuiltAfterTheFirstLostNodeHasReturnedBriefly`.
