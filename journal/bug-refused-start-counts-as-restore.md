# A refused start marked the whole cluster as restored

**Found by** the tester of the operator's tools.

**Symptom.** A node had moved with its disk, and was started once with its former cluster directory. It exited, as documented.
After its next start, all nodes refused clients that used another name for a host.

**Cause.** The process saved the changed address as a restore before it checked whether it had been replaced. That origin then spread to every node.

**Fix.** `ClusterIdentity` makes the same check first, before the process listens or saves anything. A cluster that is already marked stays
so, because nothing tells it from a restored copy.

**Test.** `ClusterIdentityTest.startAtTheFormerAddressIsRefusedAndRecordsNoRestore`, which failed without the fix.
