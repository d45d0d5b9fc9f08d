# A refused start marked the whole cluster as restored

**Found by** the tester of the operator's tools.

**Symptom.** A node had moved with its disk, and was started once with its former cluster directory. It exited, as documented.
After its next start, all nodes refused clients that used another name for a host.

**Cause.** The process saved the changed address as a restore before it checked whether it had been replaced. That origin then spread to every node.

**Fix.** `ClusterIdentity` makes the same check first, before the process listens or saves anything. A cluster that is already marked stays
so, because nothing tells it from a restored copy.

The tester of that fix found a gap: the check needs the move in the stored shard map, and the first start at the new address can end before
it has one. The file `address` therefore keeps the hashes of the node's former addresses, in a new field, and a start at one of them with a
lower count is refused too. Refusing every lower count would also refuse a restore from an outdated cluster directory, and not marking such
a start would let a copy join its original.

**Test.** `ClusterIdentityTest.startAtTheFormerAddressIsRefusedAndRecordsNoRestore` and `formerAddressIsRefusedBeforeTheShardMapHasTheMove`.
Each failed without its fix.
