# A running node with a failed disk was never rebuilt

**Found by** the tester of the core, by reading. It repeats in the simulator.

**Symptom.** A node whose disk hung or refused every write kept its replicas in the placement, so their groups stayed at two copies.

**Cause.** `ReplicaRebuilder` took every node that sends heartbeats for a working one.

**Fix.** A heartbeat says for how long `DiskProbe` has failed. Such a node receives no replica, and counts as lost after the same 60 s as a silent one.
That alone moved no idle group: the replica kept answering its leader, but could not store the placement or report to the substitute. That failure stops the replica.

**Test.** `DiskProbeTest.replicasOfANodeThatCannotWriteAreRebuilt`.
