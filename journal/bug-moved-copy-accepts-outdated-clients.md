# A copy that moves to a retired address acknowledges the original's writes (open)

**Found by** the tester of the fix for [restored copies](bug-restored-copy-changes-original.md).

**Symptom.** The original moved node 2 from A to B. A copy was restored at new addresses, and later ran `replace-node 2 --address A`. A client of the original
had a cluster directory from before the first move. Of its 9 acknowledged writes, 3 were only in the copy.

**Cause.** The copy has the original's passwords, and its shard map records the move to A. `AddressChecks.checkCaller` therefore accepts a caller with a
lower replacement count, as it does when the original itself moves a node back to A.

**Not fixed.** Refusing every lower count would lock out the outdated clients of a cluster that has moved a node back. Telling the cases apart needs a
replicated record of the restore, such as a minimum caller count that later moves keep. `docs/operations.md` gives the precaution.

**Test.** `ReplacedNodeProcessTest.copyThatMovesToTheRetiredAddressRefusesOutdatedClients` is an expected failure. It shows that the copy serves the outdated client.
