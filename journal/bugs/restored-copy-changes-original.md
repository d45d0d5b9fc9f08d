# A copy that was restored at retired addresses was redirected to the original

**Found by** the tester of the operator's tools.

**Symptom.** All nodes had moved to new machines, and a backup was restored on the old ones. `drop` on the copy dropped the original's table.

**Cause.** The shard map overrode every configured address that a node had ever left. It could not tell an outdated `cluster.properties` from
one that had been edited back.

**Fix.** `replace-node` writes `node.K.replacement_count`, and a move overrides only a configuration with a lower count. It writes the
addresses and counts of all nodes, and its default address is the cluster's, so it is safe with an outdated directory.

Two more paths joined the clusters: a backup with an outdated cluster directory, and an outdated client of the original. Counts closed them only in part, so
callers [present all of their addresses](moved-copy-accepts-outdated-clients.md).

**Tests.** `ReplacedNodeProcessTest.copyThatPredatesTheMoveRefusesOutdatedClients`,
`copyAtTheRetiredAddressIsSeparateFromTheOriginal` and `copyWithAnOutdatedClusterDirectoryNamesTheMissingProperty`.
