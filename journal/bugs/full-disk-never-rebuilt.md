# A node with a completely full disk was never rebuilt

**Found by** a tester, once. It repeats on five processes under inserts, with one data directory on an ext4 image that another file
fills: after 100 s six replicas were stopped and none had moved.

**Cause.** `DiskProbe` truncates its file before it writes a byte, so it reuses its own block and succeeds. The earlier test gave the
simulated disk a capacity of zero.

**Fix.** The probe also fails while a replica is stopped and less than the reserve of 64 MiB is free. A larger probe file was rejected,
because a replica's start needs space for a copy of its whole log. Low space alone moves nothing, since such replicas still store writes.

With only that rule, the replicas were placed back 9 s after their rebuild, although the disk was still full. A node that counts as
lost therefore stays so until it has the reserve again.

**Test.** `DiskProbeTest.replicasThatStopOnAFullDiskAreRebuiltAlthoughTheProbeFits` and `onlyALostNodeWaitsForSpaceAfterItsReplicasRestart`.
