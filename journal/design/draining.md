# Draining a node

## Problem

SIGTERM transferred no leadership, so each planned restart stopped writes for 2 to 3 s. A node whose `fsync` took 1 to 5 s stayed below both hang thresholds,
kept its leaders for ever, and stalled writes for up to 40 s beside two healthy replicas.

## Design

A shutdown, maintenance and a slow disk share one state, *draining*. It reuses the flag by which a nearly full disk already refused leadership, so a draining
leader hands over even during a pass, and no leader hands over to a draining follower. Heartbeats carry it to the controller, which gives such a node no new work.

| Question | Chosen | Rejected, and not built |
|---|---|---|
| Who judges a disk slow | The controller's leader, in its response to a heartbeat, against the other nodes | A local threshold: one load on shared storage would drain every node. A catalog command: the leader's own disk may be the slow one |
| A worker of a running pass | The shutdown waits up to 23 s for it, and [later](logical-workers.md) 10 minutes | Ending it at once, which discards every attempt of a rolling restart |
| `cluster stop` | A leader first asks its followers, sees that all drain, and exits | A separate command to stop without a handover |
| Eviction | Copy first, one replica per group, and only while the group's other nodes run | One zone at a time. It needs more state, and the chosen rule already never lowers the number of running voters |

`WriteDrain` gave up after 300 ms, which is less than one slow `fsync`. It now counts its polls instead.

## Measured

With a delay of 5 s in each `fsync` of one node of five, 90 s after it began: 2,033 writes, none failed, the slowest took 0.2 s, and the pass committed. One run.
