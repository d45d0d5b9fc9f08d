# Empty replacements elected a second controller

**Found by** the tester of the core.

**Symptom.** Nodes 0 to 2 of six were lost in turn, and their replicas rebuilt. Their empty replacements started before the other nodes, elected
a controller with an empty catalog, and answered "table does not exist". The simulator shows a second leader also if node 0 keeps its disk.

**Cause.** A node without a `placement` file assumes the initial placement, and `StaleDiskGuard` took empty reports from those nodes for a new group.

**Fix.** If most reports are empty, the replica first needs a shard map from the controller's leader, and adopts its placement. A member of the
controller can instead hear from every node, which is how a new cluster starts. Letting every shard ask every node would open a connection between all pairs of nodes.

**Cost.** At the first start of a cluster of over three nodes, the shards elect their leaders after the controller has. A controller that has lost
most of its disks waits for all nodes.

**Test.** `EmptyReplacementTest`.
