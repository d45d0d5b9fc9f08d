# The commit quorum

## Problem

MicroRaft 0.9 commits with exactly half of the voters if there are four or six and no member change is pending. Within
one member list that is safe, because an election needs one more than half. It is not safe across two lists:

1. A move has promoted D, so the voters are A, B, C and D. Leader A appends the removal of C, and is cut off.
2. B is elected by B, C and D. Before D has an entry of the new term, B and C are cut off from A and D.
3. B commits with C: two of four. A's list is A, B and D, so D's vote elects it. Both sides acknowledge writes.

Every move away from a running node passes through four voters, or six for the controller. The controller also has four after
the removal of a dead member. The fault was found by reading; a script lost a write in 8 of 10 seeds.

## Options

| Option | Result |
|---|---|
| Remove the old voter before the promotion, so that a shard never has four | Not built. Every move would run on two voters, and the controller's five must pass through four or six. Stored groups may have four already. |
| Hold back acknowledgements in the adapter until a majority has the entry | Not built. MicroRaft derives the next index to send from the same number, and its flush task commits without a message. The argument would rest on three of its internals. |
| Another library | Not built. The old-disk guard, the fences, the file transfers and the simulator all use MicroRaft's single-threaded core and injected clock, and the stored logs would need a migration. |
| A copy of `RaftState` in the server's jar | Not built. The order of `lib/*` would decide which class loads. |
| Define a patched class at run time | Not built. It must run before anything loads the class, and the start-up cache loads classes before `main`. |
| Patch the method during the build | Chosen. The module `microraft` unpacks the library and replaces one method body with the JDK's class-file API. |

A release that is extracted over an earlier one leaves the original jar in `lib`. `RaftLibraryCheck` therefore computes
the quorum of four voters at every start, and the node refuses to run unless it is three.

The cost is one more acknowledgement per write while a group has four or six voters. That lasts about a second per
move, and for the controller as long as a dead member's substitute catches up.

## Why every commit quorum intersects every later election quorum

Both are now a majority of the list in the node's own log, so Raft's argument for single-server changes applies. Its
premises, checked in the library's source:

- **Majorities of lists that differ in one voter intersect.** With n and n + 1 voters they have n + 2 members in
  total, among n + 1 nodes. That covers 2 and 3, 3 and 4, 4 and 5, and 5 and 6.
- **A leader has at most one uncommitted change,** and appends it only after it has committed an entry of its own term
  (`canReplicateNewOperation`). Two leaders can therefore not act on lists that differ in two voters.
- **A list applies from its append,** is reverted with a truncation, and is restored from the log at a start.
- **Only the list's voters are counted,** in elections and in commits. One exception is below.

A fence only drops messages, and changes no quorum. A replica that restarts from an old disk votes as if it had the
greatest reported log ([stale-disks.md](stale-disks.md)), whatever the number of voters.

## The other optimizations

| Mechanism | Finding |
|---|---|
| MicroRaft's read index and leases | Unused. Its read index had the same quorum of one half. |
| `ReadBarrier` | Safe. It asks a majority of a list that is at most one change behind the leader's, after the leader has applied an entry of its term. |
| Leader stickiness and pre-votes | They only refuse votes, and no lease depends on them. A stale pre-vote response starts an election, which is always safe. |
| Leadership transfer | The trigger starts an ordinary election that skips stickiness. |
| Learners | Their acknowledgements and votes are not counted. They did count for the leader's step-down, which the adapter already replaces. |
| The leader writes in parallel with its followers | Safe. It counts itself only up to its flushed index. A new leader takes its whole log as flushed, but commits only through an entry of its own term, whose flush covers the rest. |
| A follower acknowledges entries that it already has without a flush | Safe. Only a former leader has unflushed ones, and the next commit needs a new entry, which is flushed. |
| A follower applies only the first uncommitted change of an append | Safe. A leader's commit index always covers all changes but the last, also after a restart. |
| Snapshots | A snapshot has the committed list at its index. One that matches the log only advances the commit index, so it never discards acknowledged entries. |
| A candidate always counts its own vote | **Unsafe if its log ends with its own removal.** The leader stops sending before that entry, so this needs a leader with a stale placement that adds the same replica again. A non-voter now never campaigns. No test reaches this state. |
| The adapter resumed a replica that the leader does not list in the leader's term, without its vote | **Unsafe with five voters.** A removed voter could vote again in that term, for a candidate that had missed the removal. It now takes a new term if any report lists it. |

## Why the simulator missed it

- A move began only after 60 s of silence, whereas a scenario's faults start at most 6 s apart and last at most 6 s.
  So the whole-cluster simulator had almost no fault during a move. The move away from a dead node has two voters, not
  four; only the return has four.
- `RandomFaultTest` did mix moves and partitions, but at random times. The first partition must begin within the 0.9 s
  between promotion and removal, and the second within about three message delays of the election.

Half of the seeds now rebuild after 2 s, and `MovePartitioner` times its partitions by the group's state.

| Version of the fault, with the original quorum | Seeds that fail |
|---|---|
| Whole cluster; random halves; moves may overlap with other outages | 0 of 11. Overlapping outages left no majority, so few moves began. |
| ... starting from a recovered cluster | 1 of 3 |
| ... and the deposed leader keeps the voters of its own list | 4 of 6 |
| One Raft group with three or five replicas, random halves | 32 of 100 |

With the patch, 1,020 seeds of the last row's test pass.
