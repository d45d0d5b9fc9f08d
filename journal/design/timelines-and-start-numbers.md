# Timelines and start numbers

## Problem

Three faults left a cluster `Ready` with wrong rows:

- After a restore, one node got its directory from a later backup. That abandoned history had the same terms and positions, and hid 114 of 300 writes.
- A restore missed one node of five. Its shards caught up with the later state, and the others kept the backup's.
- Two or three replicas came back empty, and elected the lagging survivor or nobody's log.

`StaleDiskGuard` compared only terms and log ends. Nothing stored said that a disk once had more, or which continuation of a backup it belongs to.

## Design

Both facts are now in the shard map, which the controller replicates and every node stores.

**Start numbers** say that a replica once had more. At each start, every replica that has caught up stores the recorded number plus 1, and then the
controller records it. In every consistent cut of the disks, a replica's number is at least the recorded one, so neither a crash nor the documented
restore can look like a loss. An empty replica has 0. If most voters are below their records, `isCompleteLog` is false, so nobody votes or campaigns.

**Timelines** say which continuation a disk belongs to. A process that changes the map as the controller's leader first appends its random id. A restore
ends every process, so two continuations differ. Probes carry the list, and diverged nodes refuse them. The controller's leader decides which side is
current: a node whose stored map is no predecessor of the leader's closes its replicas, reports them as empty, and changes no file.

## Options

None of these was built.

| Option | Why not |
|---|---|
| A random id per Raft term of every group, as the first proposal was | It compares only the replicas of one group. A missed node looks like two old disks there, and three empty replicas like a new group, so it needs a two-way handshake with the controller as well. It also leaves the foreign node's shard map and placements, whose higher epochs and generations override the current ones. |
| "Most reports are empty, and the group is initialized" | It misses old copies, and a replica that has partly caught up. It also blocks a group in which one replica has never received an entry and another loses its disk. |
| One start number per node | Two replaced nodes stay marked until all of their replicas have caught up, which takes an hour on a dense node. A power loss in that hour would block the groups that they had already completed. |
| Refuse diverged nodes in the RPC handshake, or let them exit | `cluster status` could then not ask them why. |
| Keep a replica from starting while its majority is lost | After several quick moves, all placed replicas are new and empty. They must run for the leader to add them. So they run, and a log with an entry of the resume term is complete: only an intact majority can have elected its leader. |
| Record the start numbers periodically | It would bound the age of an undetected copy, but every record costs each node a map and an fsync. |

## Details

- **A copy of a running node** has the current start number until that node's next start. One such copy is within the fault model. If all disks are
  reverted to one snapshot and a node then gets a later snapshot of the same run, its timelines are no evidence, but its start number is old. So a provably
  old copy discards its log, unless a fence stands in for a voter. Its files stay, and only changed ones are copied.
- **A majority of such copies** is not detected at their start. A shard then refuses to begin an operation whose base version it lacks, so a later load
  cannot hide the loss.
- **A damaged replica** discards its log only if a peer has its commits, so it keeps its number. Otherwise two corrupt files would block a group whose
  third replica is complete. If that peer's disk is lost before the copy ends, the loss is not detected.
- **`StartCounter` is gone,** with its clock. Its markers had to order the starts of two disks. A marker now names a timeline, which the cluster's history
  orders. Only the upgrade of a format 7 directory still reads the old files. Releases before that format wrote nothing that shows a mix, except a shard
  map that is ahead of the controller's, which now counts as abandoned.
- **`ClusterIdentity` stays.** It keeps a *client* with an outdated cluster directory out of a copy that runs beside its original. A new client has no stored
  history, so its addresses are all that distinguishes the two. Assigning a new cluster id would break the documented restore on other machines.

## Cost

A start takes one more fsync per replica, one controller command, and a new map for every node. The map has one more byte per node.

## Tests

`LostAndMixedDisksTest` and `MixedDirectoryProcessTest`.
