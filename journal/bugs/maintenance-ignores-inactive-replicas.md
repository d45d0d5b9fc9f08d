# Maintenance approved a stop that ended all writes

**Found by** independent tests of 0.3.0.

**Symptom.** One node of three had a full disk and had missed a load. `cluster maintenance` said that another node could be stopped, and then no write
was acknowledged.

**Cause.** The check counted nodes that were down, and ignored replicas that were not active on running nodes.

**Fix.** It counts each group's active replicas, from the statuses that it fetches anyway. A node whose own replicas are inactive can still enter
maintenance.

**Cost.** During a move, the new replica does not count until it votes, and the old one does not count either. The command may then have to be
repeated.

**Test.** `UnusableReplicaTest.maintenanceIsRefusedBesideAnInactiveReplica`.
