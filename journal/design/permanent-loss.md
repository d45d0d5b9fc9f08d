# Continuing without nodes that never return

## Problem

Several waits end only when a certain node reports. The remedies were to start an empty node at its address, or `--trust-disk` on every waiting node. A shard
that had lost two disks had no remedy but a restore of the whole cluster, and nothing said which shards were at risk.

## The plan

The command reads every node's logs directly and plans per group, because the controller may be one of the waiting groups. The survivors provably have every write
if no possibly current member list has a majority of lost voters, and no report or fence has shown a greater log. That includes one survivor of two voters.

| Decision | Alternative | Reason |
|---|---|---|
| A lost node counts as an empty report | Leave it out of the required reports | An empty report also counts as a lost disk, so the guard still refuses a lost majority that the plan has not seen |
| The assertion is in memory, and lasts for one start | Store it | A stored one would outlive the node's replacement, and return with an old copy of the disk |
| The survivor appends a member list of itself alone | Start empty stand-ins for the lost voters | Needs no free node and no controller |

## Keeping the lost majority out

| Option | Result |
|---|---|
| Keep the replica ids, and have the controller raise the lost nodes' start numbers (`aa9a5d37`) | Failed 4 of 10 tests. Replicas that returned or were empty stayed in `catching up`, and the planner did not rebuild a group with most of its placement down. It also reused the ids of removed members, and left seconds in which a returning majority was not yet known to be old |
| A large gap in the survivor's term | Not built. A majority that was only cut off campaigns above any term that it hears, and then overwrites the survivor |
| **Each promotion starts a range of 2^20 replica generations, with the survivor alone as its placement** | Chosen |

Placements already spread through every probe, and the higher generation wins. So no new message is needed: a replica closes as soon as it learns of a later range, reports an
empty log, and is deleted like any replaced one. Replicas of different ranges drop each other's Raft messages. The group grows as a one-node cluster does.

The survivor needs a new id, which is the name of its directory. A rename would race with tasks that still write there, so a file in the directory overrides the name.
That file is also the commit point. Appending the member list first would, after a crash, leave a replica that has the greatest log but is no member.

## Survivors that have missed an operation

The first version left such a table refusing loads and passes, to be exported in part, dropped and restored. That discards a day of edits on 799 healthy shards for the sake of one. It
also could not always be dropped: a shard that was not prepared for a committed decision rejected it for ever, and the operation kept the lock.

Recording a promotion now aborts the undecided operations and marks every table. Shards skip a decision that they are not ready for, and a `RECOVER` operation starts a version on all of them.
A new table id, as in a restore, would have invalidated everything derived from the old state at once, but also every client's handle. Instead:

| Derived state | Treatment |
|---|---|
| The baseline of an incremental pass | Ignored if it precedes the recovery |
| Change cursors | Expire, because the shard reuses the lost positions |
| The retained index | Stays valid, because a pass compares its saved rows with the snapshot |
| A promoted controller's operation ids and table versions | Skip ten million, because the shards may have later ones |
| A promoted controller's shard map | Replaced by the newest of any node, which would otherwise count as from an abandoned history |

Splits came later, and a recovery at first gave a survivor that had missed one the new shard count with its parent's rows. Its own rows were in another shard's former store, which is gone, so it starts empty. In the
opposite case the controller is behind all shards, and the same rule would erase the table, so the `RECOVER` is refused.

**Mistake.** Before a `RECOVER`, a read lets a prepared survivor apply a decision that it has missed. Repeating that read after retryable failures seemed careful, but a split that was prepared in an earlier attempt can never be
applied, and fails as `UNAVAILABLE`. Two of 40 seeds never recovered. The read is now tried once.

## Tests

`PermanentLossTest` interrupts writes, loads and passes on 3, 5 or 7 nodes, loses two or three nodes, in half of the runs with a survivor that was down for up to 4 s, and lets
the lost nodes return. Only shards that the plan called at risk may lack an acknowledged write. `-Dfdrepair.recoverySeeds` sets the number of seeds; 60 passed,
and 50 of the test that interrupts a split.

## Open

Missed drops, creations, columns and purges are [reconciled](recovery-reconciliation.md) since 0.3.1, which also lists what remains open.
