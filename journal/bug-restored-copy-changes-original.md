# A copy that was restored at retired addresses was redirected to the original

**Found by** the tester of the operator's tools.

**Symptom.** All nodes had moved to new machines, and a backup was restored on the old ones. `drop` on the copy dropped the original's table.

**Cause.** The shard map overrode every configured address that a node had ever left. It could not tell an outdated `cluster.properties` from
one that had been edited back.

**Fix.** `replace-node` writes `node.K.replacement_count`, and a move overrides only a configuration with a lower count. It writes the
addresses and counts of all nodes, and its default address is the cluster's, so it is safe with an outdated directory. Two more paths joined the clusters:

- The backup may contain an outdated cluster directory. A data directory records its node's address. If that has changed and the map
  would override any address, the node does not start, and names the property to set.
- An outdated client of the original still calls the retired address. Its handshake has its count for that node, so the copy refuses it.
  The first version missed a backup from before the move, whose shard map lacks it; the tester of this fix lost 3 of 9 writes to such a copy. A node therefore also
  refuses a lower count than its own configured one, unless its map has that move. Without the documented count, such a copy cannot know of the move.

An id derived from the address list was rejected, because processes that reach each other through proxies have different lists.

A backup that an earlier release wrote has neither the count nor the recorded address. Its node at the retired address refuses to start,
and so does a node whose host differs from `initial_host` or from that of its last move (`ShardMapFileTest`). One that only has another port
cannot be told from an upgraded node with an outdated directory, and follows the move unless the operator sets the count.

**Tests.** `ReplacedNodeProcessTest.copyThatPredatesTheMoveRefusesOutdatedClients`,
`copyAtTheRetiredAddressIsSeparateFromTheOriginal` and `copyWithAnOutdatedClusterDirectoryNamesTheMissingProperty`.
