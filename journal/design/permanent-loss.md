# Continuing without nodes that never return (not built)

## Problem

Several waits end only when a certain node reports. The remedies are to start an empty node at its address, or `--trust-disk` on every waiting node. A shard
that has lost two disks has no remedy but a restore, and nothing says which shards are at risk. Only `export --skip-unavailable` exists so far.

## Plan

None of this has run. `cluster declare-lost K...` names the lost nodes, and `cluster recover` takes all silent ones. Both read every node's logs directly, because the
controller may be one of the waiting groups: term, log end, voter lists, start number, and the greatest log that the guard has seen. A voter is *lost* if it is
declared so, has no readable log, or has a start number below the recorded one. For each group without a leader:

| Condition | Action |
|---|---|
| A voter is silent but not declared lost, or no replica runs | Wait, and say for which node |
| No voter list has a majority of lost voters, no guard has seen a greater log, and a majority runs | The waiting replicas resume |
| The same without a running majority, as for one survivor of two voters | Promote the greatest log; nothing is lost |
| Otherwise | At risk: promote it only with `--accept-data-loss` |

| Decision | Alternative | Reason |
|---|---|---|
| `StaleDiskGuard` takes a lost node for an empty report, and `ShardMapView` for a response | Leave it out of the required reports | An empty report also counts as a lost disk, so the guard still refuses a lost majority that the plan has not seen |
| The assertion is in memory, and lasts for one start | Store it | A stored one would outlive the node's replacement, and return with an old copy of the disk |
| The survivor restarts, appends a member list of itself alone in a new term, and stores the recorded start number | Start empty stand-ins for the lost voters | Needs no free node and no controller. The reconciler then adds replicas as usual |
| The controller then raises the start numbers of the lost voters | Refuse them for ever | A returning majority may have snapshots beyond the survivor's log. As an old copy it discards them |

Also needed:

- `PlacementPlanner` must rebuild a group that has a leader, although most of its placement is down.
- A drop must begin on a shard that lacks the table's version or has an earlier operation open, so that a damaged table can be restored.
- A survivor that has missed a whole operation needs aligning with the table's version. A promoted controller that has missed one is behind its shards.

Test two dead nodes of three and of five, two empty disks, an interrupted rebuild, and a majority that returns with later snapshots.
