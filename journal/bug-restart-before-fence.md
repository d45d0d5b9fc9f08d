# Shards wait after a restart within 4 s of another node's death (open)

**Found by** the developers, and scripted by the tester of storage and replication: node 3 of five is killed, and node 4 restarts a
second later. Their common shards have no leader until node 3 runs again, with any disk.

**Why the window cannot be closed.** Take voters A, B and C. Assume that messages can be lost, that no clock affects safety, and that a
crash leaves only the disk, as a power loss does. No protocol then has all of:

- (R1) C dies, and A crashes before it has told anyone. After A's restart, A and B accept writes.
- (R2) A and C acknowledge a write without hearing from any other node.
- (S) An acknowledged write survives one old disk.

Compare two executions that are equal up to a time t. In the first, C dies and A crashes at t. In the second, A's disk is copied at t,
and all later messages from A and C to other nodes are lost. By R2 they acknowledge a write w. Then C dies, and A restarts from the copy.
Every living node has the same disk and has received the same messages in both. By R1, A and B accept writes in the first, so they do in
the second, where neither has w. That contradicts S.

R2 is the promise that two of three replicas suffice, and S is the promise about old disks. The proof does not fix the window's length.

| Option | Result |
|---|---|
| Fence at the first refused connection | Safe, but not built. Only a running host refuses, and the group resumes anyway when that host restarts its node. A lost machine needs the timeout. |
| A shorter timeout | Safe, but not built. It fences nodes that are only slow, and a window remains. |
| A third node witnesses every write | It gives up R2, and adds a message to every write. |
| Keep the term and the log end in the host's shared memory | Not built. It escapes the proof for a killed process, but not for a reboot. The record is stale after a run in another container or on another host, and would then vouch for an old disk. |

[restart-beside-dead-node.md](restart-beside-dead-node.md) has the protocol.

**Test.** `SecondFaultTest.restartBeforeTheDeadNodeIsFenced` is expected to fail.
