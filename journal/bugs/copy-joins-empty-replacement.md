# A restored copy wrote into its original through an empty replacement

**Found by** the tester of the fix for [copies at retired addresses](moved-copy-accepts-outdated-clients.md), which caused it.

**Symptom.** Node 3 had moved from A to B. A later backup was restored with a `cluster.properties` from before the move, so the copy's nodes and clients
followed the move to B. Once the original's node 3 started with an empty disk, the original received 958 rows from a client of the copy. With the backup of an
earlier release, the copy's nodes exchanged Raft messages with B, and the original lost 3 of 797 acknowledged writes.

**Causes and fixes.** The bug needed all three.

| Cause | Fix |
|---|---|
| A refused handshake marked B as unreachable, so the next one presented A to B. | A handshake always presents the called address for its target. |
| The empty node did not know A, and exempted the caller as proxied. | A node assumes no proxy while its shard map lacks a move that its configuration counts. Earlier releases counted no moves, so a calling node of an upgraded cluster also needs a known address of its own, unless the called node uses proxies too. |
| A connection stayed accepted after the shard map had arrived. | Each change of the map's epoch repeats the check. |

After a move by an earlier release, a client that presents A equals a proxied one until the map arrives. Only the first fix keeps it out during that time.

**Rejected.** Exempting no caller at an empty node. The nodes of a new cluster behind proxies could then never connect.

**Cost.** A request takes two more volatile reads. An empty node at a new address refuses proxied callers until it has the shard map; they retry.

**Tests.** `ReplacedNodeProcessTest.copyOnAnotherHostCannotFollowTheMoveToAnEmptyReplacement`, and by cause:
`PeerCheckTest.refusedCallerPresentsTheCalledAddressInEveryAttempt`; `ClusterIdentityTest.emptyReplacementAssumesNoProxyUntilItHasItsMove` and
`emptyReplacementWithoutACountRefusesTheNodesOfAnUpgradedCopy`; `PeerCheckTest.openConnectionIsCheckedAgainAfterTheShardMapChanges`.
