# A cluster that was once restored on other hosts did not start after an upgrade

**Found by** the tester of the fix for [restored copies](restored-copy-changes-original.md), which introduced it.

**Symptom.** An earlier release restored a cluster on other hosts, and later moved a node. After the upgrade, the nodes whose `cluster.properties` lacked
that move exited with "the data directory comes from another address".

**Cause.** Earlier releases recorded no address, so the node's files are the same as those of a copy, which would join its original if it followed the move.

**Fix.** The node starts and follows the move. The moved node has the information that those files lack: it
[compares the caller's addresses](moved-copy-accepts-outdated-clients.md) with its own, and refuses a copy.

**Cost.** None of its own.

**Tests.** `ShardMapFileTest.upgradedNodeOfARestoredClusterFollowsTheMove`. `ClusterIdentityTest.movedNodeAcceptsOutdatedAndProxiedClientsButNoneOfACopy`
replaces a test that required the refusal at the start.
