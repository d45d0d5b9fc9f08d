# A moved disk of an earlier release marked its cluster as restored

**Found by** the tester of the fix for [copies at retired addresses](moved-copy-accepts-outdated-clients.md), as a lead.

**Symptom.** During an upgrade, `replace-node` moved a node to another host, where it started with the data directory that the earlier release had written.
From then on the cluster refused clients that name its hosts by aliases.

**Cause.** That directory has no record of its addresses, and its shard map predates the move. `ClusterIdentity` took the changed host for a restore, and
every node adopted that origin.

**Fix.** A changed host is no restore if the configuration counts a move that the stored map lacks, as for a directory with a record. The node still
compares all addresses of its callers.

**Test.** `ClusterIdentityTest.directoryOfAnEarlierReleaseOnAnotherHostIsRestoredUnlessTheNodeHasMoved`.
