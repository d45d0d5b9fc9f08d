# Old disks on a group's former nodes elected a second leader

**Found by** the author of the fix for [empty replacements](second-controller.md), as a lead. The tester of the operator's tools showed it
with processes: 11 of 60 reads returned a value from before an acknowledged update.

**Symptom.** Nodes 0 to 2 of six were lost in turn, and their replicas rebuilt. They returned together with old copies of their disks, and elected leaders
that lacked the later writes. So did all five initial members of the controller in a cluster of ten.

**Cause.** The shard map confirmed a placement only if most reports were empty. Old disks agree with each other, as after a restart of the whole cluster.

**Fix.** A replica also needs that confirmation if no report comes from a running replica. A shard gets it from the controller's leader. The controller's members
need the shard maps of a majority of all nodes, and with five nodes or more also of one node outside the controller. `--trust-disk` overrides this wait.

**Rejected.** Letting the controller wait for all nodes, as it does with empty disks. One dead node of 400 would then block every restart of the cluster.
Old disks on a majority of all nodes, the controller's former members among them, thus still count as a restore.

**Cost.** After a restart of all nodes of a cluster of over three, the shards elect their leaders after the controller, and wait while it waits.
A restart of one node does not depend on the controller.

**The tester's reproduction** has no stale read with the fix. Its last step empties nodes 0 to 2 to remove the second controller. By then the replicas have moved
back, so that step destroys all three copies of the catalog, and the controller starts empty. Without that deletion, no acknowledged update is missing.

The tester of this fix lost nodes 4 and 3 of five in turn, and restarted nodes 0 to 2, which had all replicas. They waited, and the status named no remedy.
The wait stays, because their disks equal those of this history: nodes 3 and 4 return, nodes 0 and 1 are lost and rebuilt, and nodes 0 to 2 start from old copies.
Each group then has only one old disk, so it must keep its writes. The status names both remedies: one more node, even an empty one, or `--trust-disk`.

**Tests.** `EmptyReplacementTest.oldDisksOfNodesThatAllGroupsHaveLeftElectNoLeader` and `threeRestartedNodesOfFiveNameTheRemedyAndResumeWithAFourth`.
