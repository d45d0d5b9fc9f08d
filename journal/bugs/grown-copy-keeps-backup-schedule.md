# A copy of a grown cluster kept the backup schedule, and deleted its original's backups

**Found by** the tester of the operator's tools.

**Symptom.** After `add-node`, a copy at four other addresses went on with `backup --every --keep 2` under its original's id, and expired the original's only backup.

**Cause.** A node counts as part of a copy if no node has kept its address. For a node that was added since its last start, it took the former address from the edited configuration, so that node always seemed to have kept it.
The other stored addresses were those of the first start, so a copy at an address that a moved node had left was missed too.

**Fix.** A node stores the addresses of its last start, and takes later additions and moves from its shard map.

**Test.** `ClusterIdentityTest.directoryIsACopyIfNoNodeHasKeptItsAddressAlthoughOneWasAdded` and `directoryAtAddressesThatTheClusterHasLeftIsACopy`.
