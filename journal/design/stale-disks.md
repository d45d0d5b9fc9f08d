# Replicas that return with an old or empty disk

## Problem

Raft assumes that a member remembers its votes and entries. With A and B holding a committed write,
A down, and B restored from an old disk, B and C elect C and the write is gone. MicroRaft has no
defence, and a replica cannot detect an old copy of its own disk.

## Options

| Option | Result |
|---|---|
| A random disk id in the member's identity | Not built. It detects an empty disk, but an old copy has the right id. |
| An explicit "format" step for new clusters | Not built. It has the same gap, and an operator can run it twice. |
| Vote again once any leader has caught the replica up | Not built. That leader may be deposed and lack the write. |
| Wait for the reports of all other voters | Chosen. A new cluster is the case of empty reports, so it needs no flag. |

The price is that a group with one dead and one restarted member waits. `--trust-disk` overrides the
wait, and is ignored on an empty log. Rebuilding removes a dead voter before its substitute has any
data, which ends the exposure about a minute after the loss.

## Details that the first design got wrong

- **"Vote only once caught up" deadlocks.** After a restart of the whole cluster only the longest log
  is caught up, and it needs a second vote. A replica that is behind now votes as if it had the
  greatest reported log.
- **Replicas resume in different terms,** because each adds 1 to what it sees. MicroRaft ignores the
  term of a rejected pre-vote, so the one eligible candidate could stay behind for ever. This was
  found by reading its source; the adapter adopts that term.
- **Collecting each report once is not enough.** A new replica waited for a dead voter for ever,
  because the reports predated that voter's removal. `PlacementChangeTest` found it on its first
  run. Reports are now refreshed until the replica has caught up.
- **Every rebuild caused an election,** since the new replica also took a new term. A leader now adds
  a replica only once it runs, and a replica that the current leader does not know keeps the term.
- **A learner can hold the greatest log,** if the leader that sent it uncommitted entries then gets an
  old disk. No voter could reach that log, and the learner could not campaign: 2 of 2,100 seeds hung.
  Ignoring learners is safe only if no entry before a promotion commits with the learner's help, so
  the leader now drains its writes before it promotes.

## A data-loss bug that the guard did not cover

Log files kept their names when they were sealed. An old disk of node 0 held the first entry of a
log file. Node 1 had meanwhile installed node 0's snapshot, with the complete file. When node 1
sent that snapshot back, node 0 found the name on its disk, replayed one command of ten, and went on.

600 seeds of `RandomFaultTest` had passed. The whole-cluster simulator found it with seed 1. A file
now gets a new name when it is sealed, and a restore checks that it replays every position.

## A voter that no surviving log names

Random runs with several moves in quick succession lost writes in 2 of over 2,900 seeds. In one, node 3 replaced
node 1 while node 2 was cut off. The placement then moved back to node 1, and node 0 got an old disk. Neither
the placement nor any reported log named node 3, so nodes 0 and 2 elected a leader without it.

| Option | Result |
|---|---|
| Remember the replicas of earlier placements, and wait for those that are newer than every reported member | Built, then removed. It still lost the writes if node 2 knew node 3 as a learner. It also waited for ever for a dead substitute that had never joined. |
| Wait for learners too | Not built. A dead learner and a restart would stop a group of two voters for ever. |
| A node that deletes a replica keeps the leader's member list, and reports it | Chosen. The cause was that the deletion made node 1 forget, like a second old disk. |

Reading the argument again, without any failing seed, gave two more ways for an old disk to hide a voter. Scripted
tests lost writes in both:

- Raft commits a promotion under the new list, so with two voters the leader and the learner commit it alone. The
  leader now sends the learner that entry only after the other voter has stored it. The price is that a group
  whose second voter dies just before the promotion waits, as it would have a moment earlier.
- The guard read voters only from the reports with the newest snapshot. A log with an older snapshot can have a
  later list, so the last list of the most recent log now counts too.

A random test with overlapping moves found none of these three in 300 seeds, so it was not kept.

In the other seed, three replicas that had yet to join campaigned, which made their nodes recreate the initial
voters, empty. A replica now campaigns only if its log names it as a voter.

### Why the wait before a promotion stays

With voters A and B and learner L, release 0.2.0 promoted L without B if B had died within the last failure timeout
(1.8 s) and no write had arrived since, because the leader drains its writes first. Now the group takes no writes
until B's node runs again, with any disk. Among these three nodes, no protocol without clocks has all of:

- (R1) L dies and is replaced in the placement. A restarts. A and B then accept writes.
- (R2) B dies before it hears of the promotion. A and L then accept writes.
- (S) An acknowledged write survives one old disk.

Pause B and copy A's disk. By R2, A and L acknowledge a write. Pause L until it is replaced, restore A's copy and
resume B. A and B are in the state of R1, and go on without the write.

| Option | Result |
|---|---|
| Give up R1: wait for learners | Not built. A learner exists for the whole copy, whereas R2 covers 1.8 s of an idle group. |
| Announce the promotion to B first | Not built. B can die just before the announcement, which is the same wait. |
| Record the promotion in the controller or on witnesses' disks | Unsafe: a node outside the group may have an old disk too, and the controller cannot be its own witness. |
| Witnesses that hold it in memory | Unsafe. A lost fence makes a replica wait, but a lost promotion would let it proceed. |
| Record it in another group's log, and read that record at every start beside a silent learner | Not built. It escapes the proof, because that group keeps the record despite an old disk. But a start would then wait for a second group, and the controller and the shards for each other. |

The last option would recover only an idle group whose second voter dies in the last 1.8 s of a rebuild that takes over a
minute. If that voter dies any earlier, every release waits for it, and no release loses data.

### An earlier promotion

The wait cannot go, but the time with two voters can shrink. The snapshot after the removal, the addition and the promotion
each waited for a reconciliation, every 0.9 s. While a group lacks a voter, each now follows the response that allows it.

In the simulator C was dead, and B died 0 to 9 s after the new placement, in steps of 0.1 s, for six seeds. The table has the
time from which the group survived B's death.

| Group | 0.2.0 | With the wait | Addition and promotion at once | And the snapshot |
|---|---|---|---|---|
| Idle | 2.7 to 3.6 s | 3.6 to 4.5 s | 1.8 to 2.7 s | 1.0 to 1.8 s |
| Under writes | 3.0 to 3.7 s | 3.0 to 3.7 s | 1.2 to 1.9 s | 1.0 to 1.8 s |
| Idle, 1.3 s per chunk | 4.9 to 5.8 s | 7.2 to 8.1 s | | 4.9 to 5.7 s |
| Under writes, 1.3 s per chunk | 5.3 to 7.3 s | 5.3 to 7.3 s | | 4.9 to 7.0 s |

Of these 2,184 runs, 1,126 wait for B in 0.2.0, 1,318 did with the wait, and 871 do now. The runs that only 0.2.0 survives
fell from 192 to 11. Those lie within 0.8 s, for one phase of the timers each.

### A withheld promotion kept the leader in office

Seeds 1298 and 7685 of 10,000 failed at `de1da78`: a group never became ready. Voter B lost its disk while leader A
withheld L's promotion until B had stored it. L already counted as a voter, so its answers kept A in office. A therefore never
requested the vote that recreates B's replica, and the group committed nothing although it showed a leader. No write was lost.

We first took it for the wait above, but B's node was running. A leader now steps down unless another voter of the committed
list answers. Until B's node returns, A is re-elected about every 2 s; the group cannot commit then in any case.
`PlacementChangeTest` has the case; see [the tests that passed without their fixes](../bugs/tests-without-effect.md).

## Two damaged replicas waited for each other

One of 10,000 simulator seeds left a shard without a leader. Node 0 restarted with corrupt segments
and became active before it read them. Node 2's segments were then corrupted too. Both needed a
segment that node 1 did not have. A damaged replica discarded its state only if it saw a leader, or
all other voters active, so both waited for ever. No write was lost: the logs of nodes 0, 1 and 2
ended at positions 592, 592 and 564 of the same term.

| Option | Result |
|---|---|
| Verify all files at the start | Not built. It slows every restart, and two files can still decay together. |
| Discard whenever the other voters are active or damaged | Not built. It silently loses writes if the intact replica lags. |
| Discard if an active voter's log is at least as recent as the local one | Chosen. It is Raft's rule for a vote, so that log has every entry that the damaged replica helped to commit. |

With the same faults, both replicas now discard their state and the seed passes. The
`twoDamagedReplicas…` tests of `FileReplicationTest` cover a current and a lagging third replica.

## Ready with corrupt files

Seeds 3659, 5874 and 7632 of 10,000 lost a segment. Two nodes in turn restarted with corrupt segments. Only leaders
compact, so the followers read none of them, and the scrubber reads one file in 5 s at most. The cluster reported
ready, which permits the replacement of a disk, and the third copy was destroyed.

| Option | Result |
|---|---|
| Scrub faster after a start | Not built. Ready would still precede the result. |
| Verify before the replica joins its group | Not built. A restart beside a dead node would take time in proportion to the data. |
| Verify in a task, and report the replica as active only afterwards | Chosen. Votes, reads and writes do not wait. Readiness waits for one read of the node's files. |

The three seeds pass with the same sequences of faults. A corrupt file that the log does not name, such as one that
a crash left incomplete, is quarantined without a restart of the replica.
