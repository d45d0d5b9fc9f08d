# A replica that a full disk has stopped waited for a dead node

**Found by** a reviewer of the operator's procedures. One of three nodes was dead, and the disk of the controller's leader filled up.
After space was freed, the controller and two shards had no leader until the dead node returned. The manual promised a rejoin within 8 s.

**Cause.** A replica whose log cannot grow stops, and restarts like one whose process has crashed. It needs the dead node's report or a
fence, and three nodes have [no witness](../design/restart-beside-dead-node.md#three-nodes-impossible-after-a-crash) for a fence.

**Rejected fixes.** That proof does not apply, because the process keeps its memory. But neither short fix suffices:

| Option, not built | Problem |
|---|---|
| Trust the disk within one process | The same restart follows a failed `fsync`, a corrupt file and a discarded log, after which the disk can lack acknowledged entries. |
| Let the stopped instance's term and log end replace the report | That log end can include the entry whose write failed, which no log would ever reach. An exact bound must also hold across member changes and repeated failures. |

**Fix.** The two are combined: the process checks the disk instead of trusting it. `EarlierRun` keeps the stopped run's stored term and fences, and its log end at the last
successful flush, which bounds all that it has acknowledged. If the reopened log has at least these, the replica is in the position of any Raft node with an intact disk,
and starts as under `--trust-disk`. The entry whose write failed is beyond that bound, a lost or discarded log falls short of it, and data that is readable after a failed `fsync`
is written again before the replica votes. A run that had itself not caught up passes on no such right.

**Cost.** The replica still waits 3 s for the reports. No format or message changes.

**Tests.** `FenceTest.leaderOfThreeNodesRejoinsAfterAFullDiskBesideADeadNode` was an expected failure, and now fills the disk twice.
`stoppedReplicaDoesNotTrustOldFilesWithinItsProcess` replaces the stopped replica's files with old ones, and the replica waits.
