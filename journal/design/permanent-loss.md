# Continuing without nodes that never return

## Problem

Several waits end only when a certain node reports. The remedies were to start an empty node at its address, or `--trust-disk` on every waiting node. A shard
that had lost two disks had no remedy but a restore of the whole cluster, and nothing said which shards were at risk.

## Design

The command reads every node's logs directly and plans per group, because the controller may be one of the waiting groups.

| Decision | Alternative | Reason |
|---|---|---|
| A lost node counts as an empty report | Leave it out of the required reports | An empty report also counts as a lost disk, so the guard still refuses a lost majority that the plan has not seen |
| The assertion is in memory, and lasts for one start | Store it | A stored one would outlive the node's replacement, and return with an old copy of the disk |
| The survivor appends a member list of itself alone, in a new term | Start empty stand-ins for the lost voters | Needs no free node and no controller. The reconciler then adds replicas as usual |
| The controller raises the start numbers of the lost voters | Refuse them for ever | A returning majority may have snapshots beyond the survivor's log. As an old copy it discards them |

The survivors provably have every write if no possibly current member list has a majority of lost voters, and no report or fence has shown a greater log.
That includes one survivor of two voters, which is promoted without the flag.

## Open

- A survivor that has missed a whole operation is not aligned with the table's version. The table fails closed, and can be exported in part and dropped.
- A promoted controller that has missed an operation is behind its shards. Nothing repairs that but a restore into a new cluster.
- The start numbers are raised after the promotion, once the controller has a leader. A lost majority that returns within those seconds is not yet known to be old.
- The loss is not recorded in the catalog, so a pass over a shard that has lost its last writes runs as usual.
