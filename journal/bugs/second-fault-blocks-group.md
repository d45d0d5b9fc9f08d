# A group stays unavailable after a second fault (open)

**Found by** the developers. All cases repeat in the simulator.

In each, two of a shard's three replicas have failed, so no promise covers its availability. Each argument gives two histories that the
surviving nodes cannot tell apart. Progress in the first is then progress in the second, where it loses an acknowledged write w. Messages
can be lost, and no clock affects safety. The arguments do not cover every case:

| Case | What is proved |
|---|---|
| A second voter dies before the first one's removal | Progress can lose a promised write. |
| It dies after the removal, and the substitute's process starts later | The same, if only the group's nodes decide and either voter may be the survivor. |
| It dies after the removal, and the substitute runs throughout, as in an ordinary rebuild | Nothing. A safe protocol may exist. |
| Two logs are destroyed, or name a lost file | Progress can lose an acknowledged write, but one that is not promised after two damaged disks. |
| Two `metadata` files are damaged, and nothing else | Nothing. The wait is a policy. |
| All holders of a fence are lost | Progress can lose a promised write, as long as restarts use fences. |

## A second voter dies during a rebuild

Of the voters A, B and C, first C dies and then B. L is the substitute.

**Before C's removal is in A's log.**

1. B and C are dead.
2. At the times of those deaths, they are only cut off from all other nodes. They later reach each other, and acknowledge w.

A fence does not separate the two, unless B has completed one and all of its holders still have it. If so, the next argument applies.

**After that.** A has every write, but A and L cannot know it. B could have been the survivor instead, so a protocol that survives the
second death also lets B and L go on without A.

1. B dies. L starts with an empty disk.
2. A is cut off. B and L go on, and acknowledge w. B dies, L restarts with an empty disk, and A's links return.

Only one disk was lost in 2, so w is promised. Adding A's partition to 1 makes A's state the same in both. Preferring one fixed voter
would cover only half of the deaths, and [loses writes with that voter's old disk](../design/stale-disks.md#why-the-wait-before-a-promotion-stays).

**What this does not prove.** History 1 needs L's process to start after B's death, as it does in the test. If one process of L runs
throughout, A can verify that by a nonce which it has learned beforehand. That excludes history 2, so L could choose the survivor in
memory. Nor does the argument cover an arbiter outside the group, such as another group's log or witnesses, whose state would differ in 2.
In these cases the wait is a limit of this implementation, whose group has two voters until the promotion.

| Rejected option | Reason |
|---|---|
| The controller chooses the survivor | It may be safe, but is a second membership protocol: a member change without a quorum, which Raft's proof does not cover. Every start would have to read that choice, since an old disk forgets it, so one restart without a controller would stop a shard's replica that resumes today. The controller's own group cannot use it. |
| Promote L as soon as it runs, before it has the data | It may be safe, and would cover the copy of an ordinary rebuild, but not the test's case. It is not built, and not checked against old disks. |
| L or witnesses choose the survivor in memory | It may be safe, but is also a member change without a quorum. It is not designed. |

## Two replicas are damaged

A and C are damaged, and B is intact. If one damaged log is readable and B's covers it, the group recovers by itself.

| Damage | History 1 | History 2 |
|---|---|---|
| Both logs are destroyed | B has every write. | A and C acknowledge w without B, before the same damage. |
| Both logs are readable and ahead of B's, and name a file that nobody has | Those entries were never acknowledged. | They were. |
| Both `metadata` files are corrupt or missing, and the logs look intact, as in the test | Nothing else is damaged. | A and C acknowledge w without B. The fault that damages each `metadata` also drops the log's last frame, which has w. |

In the last row the disks are equal byte for byte, because a log does not record its own length. History 2 is an ordinary way to damage two
such files at once: a power loss on devices that ignore `fsync`. It is outside the promise of one damaged disk per shard, as history 1 is,
and it would go unnoticed if both `metadata` files were intact. But here both replicas *know* that they have lost synced data. To salvage
their logs is to let two disks that may be old vote without any bound from an intact one.

This is no impossibility proof. Each history 2 has two disks that lost synced data, so w is not promised, and a recovery would break no
promise. If only the `metadata` files are damaged, the most recent of the three logs has every write. The group waits by policy: it
prefers a visible outage to a loss that nobody would notice.

A second copy of the metadata would supply the forgotten terms and votes, but not tell the histories apart.

## All holders of a fence are lost

A has fenced C. The holders, which include B, are lost, and C returns.

1. The holders are dead.
2. They are only cut off. A and C go on as in 1, and acknowledge w. C dies, A restarts with an old disk, and the holders return.

Here the loss follows the progress: all holders still have the fence, so A and B elect a leader without w. Giving up fences instead would
stop a group at every [restart beside a dead node](../design/restart-beside-dead-node.md).

## Tests

`SecondFaultTest.secondVoterDiesBeforeTheSubstituteIsPromoted` and `twoReplicasHaveUnreadableLogs` are expected to fail.
`SecondFaultTest.twoDamagedReplicasThatHaveLostAWriteElectNoLeader` is history 2 of the corrupt metadata.
`FenceTest.ownerCommitsNothingWithTheFencedNodeUntilAHolderAnswers` requires the last wait.
