# A backup that was unpacked over the data directories restored only some shards

**Found by** the tester of the operator's tools. After a backup, one node of four was rebuilt and returned, and a client deleted all 800 rows.
The backup was then unpacked in place. The cluster was `Ready` with 212 rows.

**Cause.** Unpacking leaves the files that the backup lacks: the placements, the shard map and the replicas of later generations. Those
replicas had the newest logs, so the restored ones caught up with them. Shards that had never moved kept the backup's state.

**Fix.** Each start appends its number to a history file, and then writes it into the name of a marker. A backup replaces the history but
leaves the marker, and the node refuses to start with a marker that the history lacks. So it does if the identity file has a format that
precedes markers. A crash cannot cause a refusal, because the history is durable before its marker exists. On a full disk, the node
retries the writes every 250 ms. A corrupt history used to skip the check, so it has a second copy. A start also deletes the temporary
marker that a crash has left.

A marker that precedes the whole history is accepted: a backup that is refreshed in place keeps those of the node's former disk. Two disks
share no state that orders them, so a start's number is at least the wall-clock time. Within the last 1,000 starts of one disk, no clock matters.

**Failed attempt.** The first fix compared the markers with a count of starts, which began at 1 on an empty disk. The reviewers found both
consequences: a replaced disk accepted the backup, and the cluster was `Ready` with 7 of 30 rows; and a refreshed backup was refused.

| Rejected option | Reason |
|---|---|
| Refuse two generations of one replica | It misses a replica that has moved away for good, and a later shard map. |
| Refuse any two markers | It refuses a backup that is refreshed by copying over the previous one. |
| Delete the later files | Nothing lists the backup's files, and an accidental copy would then destroy the newer data. |

**Cost.** Three small durable writes per start. A restore in place is also refused if no replica has moved, although it would be right, so
a rehearsal behaves like the real restore.

A backup that was refreshed over one from an abandoned history, after the restore of a still older backup, is refused too. It has that history's files.

An upgrade after a rollback in place is refused as well, and the error says how to keep the earlier release's writes. Accepting it is not
safe. That release changes neither the identity nor the markers, and every state that it leaves could be the content of a backup. Its run
also does not separate the mixed files, so this refusal is the only report of a rollback that may have restored only some shards.

**Not detected (open).** Each node checks its own directory, so a restore has no error only if one of these holds for every node.

| Case | Why the directory does not show it |
|---|---|
| Only earlier releases have run since the backup | They write no marker. The leftover placements, shard map and replicas are those of a healthy node after a move, and the restored replicas are those of one that lags, or whose shards got no writes. |
| The disk was replaced, and its clock preceded the backup's first start | The two disks share no state. A backup over the new disk has the same history and markers as a backup that was refreshed from a later disk, which must start. |
| No start since the backup could write its history | The node could not replace a small file, which is also how it stores a placement, so it has no later one unless space was free for under 250 ms. |

These designs were examined for them, and not built:

| Option | Reason |
|---|---|
| Refuse a shard map that is newer than the controller's | `--trust-disk` can cause that too, and a controller that has moved catches up with its later replicas. |
| Refuse a log file that the metadata does not name | A crash during a snapshot and a refreshed backup leave one too, and a shard without a new snapshot leaves none. |
| Compare file times | Copying and `chown` change them in a healthy directory. |
| Number the starts by the cluster's logical time | It helps only if another node has kept its disk, and that node already refuses. |
| Rename the marker on a full disk | A refreshed backup then has both names and the same history too. |
| Refuse to start without a marker | A node must start on a full disk to free it. |

**Tests.** `MixedDirectoryProcessTest`, which has an expected failure for each undetected case.
