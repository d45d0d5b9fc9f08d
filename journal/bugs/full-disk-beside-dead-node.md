# A replica that a full disk has stopped waits for a dead node (open)

**Found by** a reviewer of the operator's procedures. One of three nodes was dead, and the disk of the controller's leader filled up.
After space was freed, the controller and two shards had no leader until the dead node returned. The manual promised a rejoin within 8 s.

**Cause.** A replica whose log cannot grow stops, and restarts like one whose process has crashed. It needs the dead node's report or a
fence, and three nodes have [no witness](../design/restart-beside-dead-node.md#three-nodes-impossible-after-a-crash) for a fence.

**Why it is open.** That proof does not apply, because the process keeps its memory. A safe fix probably exists, but neither short one suffices:

| Option, not built | Problem |
|---|---|
| Trust the disk within one process | The same restart follows a failed `fsync`, a corrupt file and a discarded log, after which the disk can lack acknowledged entries. |
| Let the stopped instance's term and log end replace the report | That log end can include the entry whose write failed, which no log would ever reach. An exact bound must also hold across member changes and repeated failures. |

The manual describes the wait. Its remedies are to start the dead node, or to restart the waiting one with `--trust-disk`.

**Tests.** `FenceTest.leaderOfThreeNodesRejoinsAfterAFullDiskBesideADeadNode` is expected to fail.
`leaderRejoinsAfterAFullDiskBesideADeadNode` shows that four nodes recover.
