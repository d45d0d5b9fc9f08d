# A backup that was unpacked over the data directories restored only some shards

**Found by** the tester of the operator's tools. After a backup, one node of four was rebuilt and returned, and a client deleted all 800 rows.
The backup was then unpacked in place. The cluster was `Ready` with 212 rows.

**Cause.** Unpacking leaves the files that the backup lacks: the placements, the shard map and the replicas of later generations. Those
replicas had the newest logs, so the restored ones caught up with them. Shards that had never moved kept the backup's state.

**Fix.** Each start appends its number to a history file, and then writes it into the name of a marker. A backup replaces the history but
leaves the marker, and the node refuses to start with a marker that the history lacks. So it does if the identity file has a format that
precedes markers. A crash cannot cause a refusal, because the history is durable before its marker exists. On a full disk, the node
retries both writes every 250 ms.

A marker that precedes the whole history is accepted: a backup that is refreshed in place keeps those of the node's former disk. Two disks
share no state that orders them, so a start's number is at least the wall-clock time. Within the last 1,000 starts of one disk, no clock matters.

**Failed attempt.** The first fix compared the markers with a count of starts, which began at 1 on an empty disk. The reviewers found both
consequences: a replaced disk accepted the backup, and the cluster was `Ready` with 7 of 30 rows; and a refreshed backup was refused.

| Rejected option | Reason |
|---|---|
| Refuse two generations of one replica | It misses a replica that has moved away for good, and a later shard map. |
| Refuse any two markers | It refuses a backup that is refreshed by copying over the previous one. |
| Delete the later files | Nothing lists the backup's files, and an accidental copy would then destroy the newer data. |

**Cost.** Two small durable writes per start. A restore in place is also refused if no replica has moved, although it would be right, so
a rehearsal behaves like the real restore.

A backup that was refreshed over one from an abandoned history, after the restore of a still older backup, is refused too. It has that history's files.

An upgrade after a rollback in place is refused as well, because the marker does not show that the earlier release has run since.
A reviewer noted that a restore would then discard that release's writes, so the error says how to keep them.

**Not detected (open).**

- Only earlier releases have run since the backup. They write no marker.
- The disk was replaced, and at its last start the clock was earlier than the first start in the backup's history.
- The backup's history is corrupt, which skips the check, or no start since the backup could write a marker.

**Tests.** `MixedDirectoryProcessTest`, which has an expected failure for each undetected case.
