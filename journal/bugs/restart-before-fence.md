# Shards wait after a restart within 4 s of another node's death (fixed for a killed process; open for a lost machine)

**Found by** the developers, and scripted by the tester of storage and replication: node 3 of five is killed, and node 4 restarts a
second later. Their common shards had no leader until node 3 ran again.

**Cause.** A replica needs a [fence](../design/restart-beside-dead-node.md) to restart beside a dead node. It created one only after two periodic
pings had failed, although a running host closes the connections of a killed process at once.

**Fix.** The transport reports each closed connection. The node then pings that peer, and its replicas fence the peer if the ping is
refused. Only the time of the fence changes. Its safety argument assumes nothing about the failure detector, so it holds for a fence that
is created at any time, even of a running node. A replica with an old or empty disk still votes only for a log that reaches the fence's.

**Cost.** One ping per closed connection. Every restart of a node now creates fences, even one that takes under 2 s, and its peers lift
them within two maintenance periods of its return.

## Why the rest has no safe fix

Take voters A, B and C. Assume that messages can be lost, that no clock affects safety, and that a node keeps nothing but its data
directory across a restart. No protocol then has all of:

- (R1) C dies, and A stops before it has told anyone. After A's restart, A and B accept writes.
- (R2) A and C acknowledge a write without hearing from any other node.
- (S) An acknowledged write survives one old disk.

R2 is the promise that two of three replicas suffice, and S is the promise about old disks. Compare two histories that are equal up to a time t:

1. C dies and A stops at t. A restarts with its disk.
2. A's disk is copied at t, and all later messages from A and C to other nodes are lost. By R2 they acknowledge a write w. Then C dies
   and A stops, each in the same way as in 1. A restarts with the copy.

Every living node has the same disk and has received the same messages in both. If A and B accept writes or answer reads in 1, they do in
2, where neither has w. That contradicts S. A refused connection does not help after A's restart, because C's host refuses in both.

So A must tell another node between C's death and its own stop. The variants differ only in when it can:

| C's end | A's fence exists after | Why not sooner |
|---|---|---|
| Its process ends on a running host | A few round trips and a write of the metadata; within 50 ms in the simulator | That is the time to tell the holders. Two processes that are killed together are history 1. |
| Its machine is lost, paused or cut off | Up to 4 s | A gets no signal, and until a timeout C looks slow. |
| Any, in a cluster of three nodes | A's SIGTERM | There is [no witness](../design/restart-beside-dead-node.md#three-nodes-impossible-after-a-crash). |

| Rejected option | Reason |
|---|---|
| A shorter timeout | It is safe, but fences nodes that are only slow, and any timeout leaves a window. |
| A third node witnesses every write | It gives up R2. |
| Keep the term and the log end in the host's shared memory | It drops the last assumption, and does nothing for a reboot or a new container. The record is a second store that can be old too: restoring a virtual machine's snapshot restores both, which is history 2. |

**Tests.** `SecondFaultTest.restartSoonAfterAnotherProcessIsKilled` and `FenceTest.killedProcessIsFencedWithoutATimeout` fail without the fix.
`FenceTest.fenceOfAKilledProcessKeepsAStaleDiskFromElectingALaggingReplica` checks old and empty disks.
`SecondFaultTest.restartBeforeALostMachineIsFenced` is expected to fail.

The new messages changed the simulator's random delays, which exposed a race in `PlacementChangeTest.removedVoterDoesNotResumeInATermInWhichItMayHaveVoted`:
for 10 of 40 seeds, with and without the fix, the removed replica was deleted before it resumed. The test now lets it learn the placement
first. It holds for all 40 seeds, and for none of them without the rule that it tests.
