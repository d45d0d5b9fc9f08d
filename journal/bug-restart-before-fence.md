# Shards wait after a restart within 4 s of another node's death (open)

**Found by** the developers, and scripted by the tester of storage and replication: node 3 of five is killed, and node 4 restarts a
second later. Their common shards have no leader until node 3 runs again, with any disk.

**Why no safe fix exists.** Take voters A, B and C. Without clocks, no protocol has all of:

- (R1) C dies, and A crashes before it has told anyone. After A's restart, A and B accept writes.
- (R2) A and C acknowledge a write without hearing from any other node.
- (S) An acknowledged write survives one old disk.

Copy A's disk, and from then on lose all messages from A and C to the other nodes. By R2 they acknowledge a write. Kill C, and
restart A from the copy. All living nodes are in the state of R1, so they go on without the write. Giving up R2 means that every
write waits for a third node, and that two replicas do not suffice.

Fencing at the first refused connection would shorten the 4 s for a killed process, but not for a lost machine, and would close
nothing. It was not built. [restart-beside-dead-node.md](restart-beside-dead-node.md) has the protocol.

**Test.** `SecondFaultTest.restartBeforeTheDeadNodeIsFenced` is expected to fail.
