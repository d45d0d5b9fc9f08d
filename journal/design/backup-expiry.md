# An expiry that nothing can turn against a kept backup

**Problem.** The store cannot fence a writer. A deposed leader's DELETE or PUT may arrive at any time, a copy of the cluster has its id, and a gateway may answer
404 or 200 for anything. Five such cases [destroyed confirmed backups](../bugs/confirmed-backups-destroyed.md).

## Late deletions

| Option | Result |
|---|---|
| Confirm the leadership before each DELETE | Leaves the request in flight |
| Delete only what was already unused at the previous expiry | Needs state, keeps purged values longer, and only delays the race |
| A key per job | Safe, but a failed first backup of many terabytes would start again |
| **A key prefix per predecessor** | Chosen |

An upload reuses only the objects of the cluster's latest backup, which no expiry deletes. Any other file gets the key `ID-FILE`, where ID is that backup. An expiry lists
the objects, and then confirms its leadership, so it has seen no key with the prefix of its own backup. Failed attempts and successive leaders share a prefix, and so their uploads.

## Late manifests

| Option | Result |
|---|---|
| `If-None-Match` with an id from the job's record | A store that ignores the header would let the late manifest overwrite the confirmed one, and some stores refuse it |
| Commit the manifest in Raft, and let any leader publish it | A late duplicate still revives it after its expiry, and so does an aborted job |
| A marker object that the expiry deletes first | One false 404 would hide a backup |
| **Each manifest names the backups that its expiry keeps** | Chosen |

An earlier manifest of the same cluster and history that is not named has expired, whenever it arrives. It is not listed, and the next expiry deletes it. An id is the job's
start time, the leader's term and 24 random bits, so the attempts of one job are ordered without a clock, and clusters never collide. A first draft ordered them by catalog
position, which goes back when directories are restored, and would have hidden the newest backups.

One case remains. If a job is aborted while its leader is paused, and the next leader's clock is behind by more than the time between the jobs, the late manifest sorts last. It damages no other backup.

## Doubt

Only the code `NoSuchKey` means a missing object, and a listing must say that it is complete. A manifest is absent only if a read and a second listing agree, and the ids that the
latest manifest keeps are read even if no listing has them. Any other unreadable manifest stops the expiry, and fails the job after its backup is complete.

## Copies

The sticky origin `RESTORED` cannot tell the copy of a copy, and addresses in the manifest differ between nodes behind proxies. So a node that finds **all** addresses edited
stores a token, and a leader whose token the catalog lacks changes the cluster's id in backups. It also ends the schedule. Keeping it would be safe, but a new cluster could
then no longer restore by default, and the location would fill with the copy's data. The alert for failed backups shows the change.

A copy at the same addresses, or directories that were put back, have no token. Each manifest therefore has the shard map's timelines, and a cluster that finds its own id with
another history changes its id too, and keeps its schedule. Such a twin can still expire the backups from before the copy, which both have in common.
