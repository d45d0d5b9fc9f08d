# A node with a hung disk stayed `up`, and as the controller's leader stopped all passes

**Found by** the tester of the core, with `fsfreeze`.

**Symptom.** After 45 s the cluster was `Ready` and `/health` was 200, so a rolling restart caused an outage. If the node had led the
controller, its successor showed every node as `down`, and no pass ran.

**Cause.** Only a replica's executor publishes its status and ends the controller's leadership, and it was blocked in `fsync`. The
deposed leader kept accepting heartbeats, so no node looked for the new one.

**Fix.** A replica whose executor has run no tick for 8 s is reported as stopped, and `Controller.getLeadership` refuses for it, which
covers heartbeats, pins and inspection polls. Idle replicas never touch the disk, so `DiskProbe` also fsyncs one byte every 2 s. The node is
`recovering` if that fails, has not completed for 10 s, or finds the data directory emptied. Only real processes run the probe, because
it would consume the simulator's injected fsync failures.

The replicas of such a node are [rebuilt elsewhere](failed-disk-never-rebuilt.md).

**Cost.** One fsync per node every 2 s.

**Tests.** `NodeStatusTest.onlyTheNodeWithBlockedReplicasIsNotUp` and `DiskProbeTest`.
