# A cluster that was once restored on other hosts does not start after an upgrade (open)

**Found by** the tester of the fix for [restored copies](bug-restored-copy-changes-original.md), which introduced it.

**Symptom.** An earlier release restored a cluster on other hosts, and later moved a node. After the upgrade, the nodes whose `cluster.properties` lacked
that move exited with "the data directory comes from another address".

**Cause.** Earlier releases recorded no address, so `ShardMapFile.start` takes an edited host for a restore in progress.

**Not fixed.** The node's files are the same as those of a copy, which would join its original if it followed the move. A fix needs information from outside
those files. The node starts once it has the updated `cluster.properties`.

**Test.** `ShardMapFileTest.upgradedNodeOfARestoredClusterFollowsTheMove` checks the remedy, and shows the refusal as an expected failure.
`copyOnAnotherHostDoesNotFollowTheMove` requires the refusal for equivalent files.
