# A restart beside a dead node

## Problem

A restarted replica waited for the reports of all other voters ([stale-disks.md](stale-disks.md)).
With voter C dead and voter A restarted, the third voter B has no majority, so it cannot even remove
C. The group stayed down until an operator replaced C. On 400 machines that is routine.

C's report is needed for one thing: A and C may have committed an entry, or elected a leader,
without B, and A's disk may be a copy from before that.

The constraints:

- **Old disks.** Acknowledged writes survive if at most one replica *per group* has lost synced
  data. Every node outside the group may therefore have an old disk at the same time.
- **No clock** may affect safety.
- **No new outage.** In particular: C pauses for 20 s, B is destroyed meanwhile, and A and C go on.

## Options

| Option | Result |
|---|---|
| Demote a silent voter | Not built. With C demoted and B destroyed, A cannot promote C again. |
| A third node witnesses each commit | Not built. It adds a round trip to every write, for a rare event. |
| With five voters, three reports of four suffice | Unsafe, although the quorums intersect. A acknowledges entry e to leader C and gets an old disk. B, D and E report logs without e. Then B receives e, and C commits it with A's old acknowledgement. A, D and E elect a leader without e. The reporters would have to raise their terms first. |
| A and B agree on a fence in the log; the controller witnesses its lifting | Not built. It changes the quorum rule inside MicroRaft, and the controller cannot be its own witness. |
| Witnesses keep the fence on disk | Unsafe: a witness with an old disk revives a lifted fence. |
| Each replica fences the silent node by itself, and other nodes hold that fact in memory | Chosen. Raft sees only lost messages, and the controller is a group like any other. |
| Leave the log's end with the peers at a clean stop | Chosen too. It is the same fence without witnesses. |

## The fence

When C is silent, A stops exchanging Raft messages with C. It then gives a *fence* to some
*holders*: the other members, and up to three *witnesses* outside the group. The fence has A's term,
log end and member list at that moment. A talks to C again only after one holder has confirmed
that it dropped the fence. After a restart, A uses the fence in place of C's report if all holders
still have it.

### Safety

1. **A dropped fence never returns.** A holder has it only in memory, and stores it only against a
   random ticket that it issued before the fence existed. Dropping the fence, or restarting, destroys
   the ticket, so a delayed or duplicated request stores nothing. No disk is involved, so no old
   disk matters.
2. **So if all holders have it after A's restart, no earlier run of A has lifted it.**
3. **No run of A has overlooked it.** A run starts only with the reports of all voters but a fenced
   one. That one can only be C, because A fences a node only when no other is fenced. So one of the
   reports is a holder's, by 4. That report carries the fence, which the run adopts, or else
   the probe has destroyed the ticket, and the fence is never complete.
4. **A holder is always a voter.** That is required at the creation. A quorum has two voters or
   more and cannot be just A and C, so up to and including the first addition of a member, every
   committed member change is in a holder's log, and leaves a holder as a voter. A fence is unusable
   once a holder's log shows a member that the fence does not list. A member holds a fence only while
   its replica runs without interruption with a complete log, so it cannot forget such a change.
5. **The fence bounds what A did with C.** By 2 and 3, every vote and acknowledgement between A and
   C precedes the fence. A creates a fence only when its own log is complete, so the fence's term
   and log end bound them, as C's report would. The other voters' reports bound the rest.

A start by `--trust-disk` is the exception to 3, because it may hear no holder. That run asks the
possible holders to drop whatever they have until each has answered. If none answers during the whole run,
a later start from an old disk can use the stale fence.

Timeouts decide only when a fence is created or lifted.

### Liveness

Any one holder can lift a fence, even one that has restarted or lost its disk. A checks the holders
every 0.9 s, and replaces the fence if one fails. So A stays cut off from a returned C only if B and
all witnesses are lost within about 2 s, and only until one of them is back or replaced. The witnesses
are chosen so that they never all share B's host or zone if another is available.

Some such sequence must exist, by the next section with "B" read as "B and the witnesses". It need not be one from which
a cluster without fences recovers, though. The last witness is chosen so that the holders include two replicas of some
shard. Either one of them returns, which lifts the fence, or that shard has lost its majority anyway.

Over 216 layouts of 4 to 64 nodes, the holders lacked such a majority in 5,440 of 42,336 cases before that rule, and in
32 with it. Those have four nodes in three zones, where the only possible witness shares no shard with B.

There B and the witness are one zone, and the proof below applies with that zone in the place of B: either A restarts beside
a dead C, or the cluster survives the loss of the zone during a pause of C. Release 0.2.0 had only the second, and a new
outage is worse than a missing improvement. So A creates no fence whose holders are one member and witnesses without a
shard's majority.

## Three nodes: impossible after a crash

No protocol on three nodes without clocks has all three of these properties:

- (R1) C dies. Later A crashes and restarts. A and B then accept writes.
- (R2) C pauses. Later B dies, and C resumes. A and C then accept writes.
- (S) An acknowledged write survives one old disk.

Proof. Pause C. At a later time t, copy A's disk and pause B. Resume C. A and C cannot tell this from
R2, so they acknowledge a write w. Now pause C, crash A, restore the copy, and resume B, having lost
all messages to B since t. A and B are in exactly the state of R1 with a crash at t, so they accept
writes, and neither has w. That contradicts S.

A fourth node breaks the symmetry, because A must tell it before w. A three-node cluster keeps R2
and S. It has R1 for a clean stop, where A's last action is to leave a fence with B: such a fence
never needs lifting without B, because A cannot start without B's report.

## Measured

In the simulator, with 4, 5 or 9 nodes, one node was destroyed and a neighbor lost power after a varying delay:

| Delay | Runs | Result |
|---|---|---|
| 0 to 3.15 s | 64 | 61 wait, because the fence does not exist yet |
| 3.2 to 7 s | 77 | Every group has a leader within 2.1 s of the start |
| 40 to 75 s, around the dead node's removal | 501 | The same |

With five processes on one shared machine, under inserts, node 0 was killed, and 10 s later each other node in turn
was killed and started. 60 keys were all writable 2.1 to 2.3 s after each start, a pass committed, and none of 4,481
acknowledged writes was lost. With three processes and SIGTERM the times were 2.2 and 2.4 s.

Seven rules were removed one at a time: the check of the witnesses, the dropping of messages, the adoption, the
bound, the member check, the dropping of a ticket, and the rule for `--trust-disk`. `FenceTest` fails for each.
100 random seeds noticed only the first, so the scripted tests matter. A stale fence is hard to hit by chance,
because the owner's next fence replaces it at the witness.

## A hole in the first version

The first argument for 3 overlooked that the holder could itself be fenced. A had fenced B, could not lift
that fence, and at a clean stop also fenced C, with B as the holder. Its next run used the first fence, never
asked B, and committed with C. The run after that, from an old disk, used the second fence and lost a write.
6,600 random seeds had passed. Seed 26 found it as soon as the test also isolated the witness.

## A slow link is not silence

Pings timed out after 0.8 s, so replicas fenced a node behind a slower link for as long as the link was slow,
although Raft could use it. A response within 5 s now counts.

## Former members invalidated the fence

Rule 4 was applied to every report. A new substitute reports the initial members, and an old disk or a deleted
replica reports an earlier list. So in a group that had ever moved a replica, the fence was unusable after a start
from such a disk, or once a substitute had been placed, and the group waited for an operator. Every test had used a
new cluster; a review found it. The check now skips a report whose lists all precede the list of the fence's
snapshot. That list is committed, so any later addition has a greater position.

## What still waits

- Two members of a group are silent, which only a five-member controller survives, and a third restarts.
- A restarts within about 4 s of C's death, before the fence exists. A killed process is [fenced at once](../bugs/restart-before-fence.md).
- A holder restarts while A is down. That includes a power loss of the whole cluster.

With four nodes or more, each of these can begin only until C has been removed, a minute after its
death.

## Separate machines

On nine 2-core machines under 2,000 writes/s, node 1 was destroyed and node 0 lost power 10 s later. All shards took
writes 5.9 s after its start at `022937c`, and 7.0 s at `2c862db`. Each is one run.

## What 10,000 seeds found

A few hundred seeds on one machine had missed the last two.

| Commit | Failed seeds | Cause |
|---|---|---|
| `2e5bbc9` | 16 of about 1,900 | A shard acknowledged writes after a drop had returned. A transaction that spanned a recreation got the wrong error |
| `af39298` | 1 of 2,560 | A replica's restart aborted a pass |
| `8a57c07` | 3 of 10,000 | Followers no longer compact, so two of them never noticed corrupt segments before the third copy was lost |
| `9d54563` | 2 of 10,000 | **Lost entries.** A checkpoint's failed directory fsync discarded the pending rename of a sealed log. After a power loss that replica counted as damaged, beside one with an old disk. The rename now has its own fsync |
| `2c862db`, `d9e4d50` | None | |

## Five faults found by reading

| Fault | Fix |
|---|---|
| One writer's failed directory fsync discards another's pending rename, whose own fsync then succeeds | Each writer opens the directory before its change, and fsyncs that descriptor. Linux reports a writeback error through every descriptor that was open at the time. A counter in the process was the alternative, but it needs a lock around all fsyncs of a directory. Tested only on the simulated disk. |
| Verification took any I/O error for an intact file | It is repeated after 8 s, and the node stays `recovering`. Taking the error for corruption would let a shortage of descriptors quarantine intact files on all replicas. |
| Verification could quarantine a file that was fetched again meanwhile | One verification runs at a time, and nothing is collected until it ends. |
| A disk from between a removal and the next snapshot could not use its fence | Reports carry each member list, and the guard skips the lists before the fence's. |
| Late duplicates of `BeginLoadRequest` and `IndexRequest` took effect | They carry a table id and a request id. A first load has no table id, because it may create the table; its duplicate only holds the lock until its lease expires. |

A sixth, a kill between a rename and its fsync, is in [device-errors.md](device-errors.md#a-kill-before-the-directorys-fsync).

## 13 s on 64 machines

A rebooted node beside a destroyed one took 13 s to accept writes on 64 machines, and 7 s on nine.

Wrong guess: the liveness timeouts grow with the node count. They are 3.14 s against 3.0 s, and no election waits for
them. What grows is the data per node. Before its replicas had leaders, a node read all of its files: six verification
tasks ran at full priority, the warm-up compiled beside them, and each first access to a file faulted in the device's
read-ahead window of 8 MiB.

Five processes held 20 million rows, 2.6 GB per node, under 1,500 writes/s. One was paused. Another was killed 10 s
later, and started on two cores with its files evicted from the page cache. The machine was oversubscribed, so the bytes
are more reliable than the times. Each row has three runs that alternated with the first version's.

| Version | Read until its replicas ran | CPU-seconds until then | Last leader after |
|---|---|---|---|
| Before (five runs) | 2.8 to 2.9 GB | 10.1 to 12.0 | 7.3 to 11.3 s |
| Verification waits for a leader and has low priority; the warm-up waits for it | 1.2 to 1.7 GB | 7.6 to 9.6 | 6.6 to 7.2 s |
| ... and files load only the pages of their frame and of each opened section | 0.2 to 1.2 GB | 4.6 to 10.7 | 4.8 to 10.2 s |

With 0.8 GB per node the first version took 4.7 s. Without the start-up cache, the first two versions took 11.1 and
9.6 s, in one run each. `fdrepair node` does not create that cache, so a machine needs one other command first.

On 64 separate machines with 10 million rows each and 3,200 writes/s, at `372257a`, one machine was destroyed and its neighbor lost
power 10 s later. That node started with an empty page cache and the start-up cache. All shards took writes 5.9 s after its start,
none of 320,059 writes failed, and P1 to P5 held. It is one run.
