# Adding and removing nodes

## Problem

The node list was the cluster's identity. Every process computed the placement from it, sized arrays by it, and moved each replica back to that
placement. The only way to another size was an export, which loses the write history and the exceptions.

## Design

The founding nodes stay frozen, because they define the initial member lists that old logs and empty disks start from. The shard map adds:

| Record | Content |
|---|---|
| `nodes` | Added nodes, and the states `LEAVING` and `REMOVED`. Ids are never reused |
| `targets` | Where each group belongs. `TargetPlanner` changes them only when nodes are added or removed |
| `nodes_version` | Makes each request a compare-and-set, so two valid removals cannot add up to an invalid one |

`ReplicaRebuilder` then moves placements towards targets as it used to move them back to the initial placement. There is no state of a resize in
progress, so nothing needs to resume. A node is removed once no placement has it and every group has reached its placement.

## Options

None of the rejected ones was built.

| Question | Chosen | Rejected |
|---|---|---|
| Targets | Stored, and changed by a greedy search | The ring formula over the current nodes. It needs no record, but one more node shifts nearly every shard |
| Fatal node pairs | Among equal moves, the one that adds the fewest new pairs | Strict ring neighbors, for the same reason |
| A placement's generation | A field of its own | The highest replica generation, as before. Dropping a member of the controller, or changing the preferred leader, creates no replica |
| A new zone | At most twice the mean load per node | Full diversity at once. One node in a third zone would get every shard |
| A node's view of its configuration | It stands in only until the first map arrives | The union with the map. After a restore of an earlier backup, the controller would wait for nodes that it never had |

## What else assumed the founding list

- The controller's cold start needs a majority of all nodes. That list now comes from the latest map that any response has supplied, and leaves out nodes
  that never started. Otherwise three nodes that add 27 and then lose power could not start.
- An empty founding node starts its initial replicas, whose peers may all be removed, so no probe tells it the placement. A leaderless replica now adopts
  the placement of a map that the controller's leader has confirmed. If the node knows no remaining address, it fetches the map from any unknown node that calls it.
- The handshake compared address lists of equal length. It now compares their common prefix.
- `load --on-nodes` numbered its parts by node id. With gaps, the files of a removed id would be skipped in silence, so such a path is refused.

## A wrong guess

The first `add-node` did not wait for nodes that are down. A new node records its start before the leader has its first heartbeat, so for a moment it was neither
joining nor up, and the command returned after 2.8 s with 6 replicas still to move. It now waits for every node that is not lost, slow or in maintenance.

## A removal that was reported too early

Seeds 188 and 197 of the resize scenario failed, and a wait of 2 s before its final power loss hid that. The cause was a real outage: `remove-node` returned
while only the controller's log had the removal. A cold start takes its node list from the saved maps, so the remaining nodes waited for ever for a majority
that included machines which were already switched off. The progress is now complete only once a majority of the controller has saved the map, and the wait is gone.

## Open

If all members of the controller lose their disks and have a directory from before the growth, they form a new, empty cluster beside the others. The timelines keep
the two apart, but a client can reach the empty one. The manual therefore asks for the directory to be copied to every node.
