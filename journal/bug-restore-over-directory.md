# A backup that was unpacked over the data directories restored only some shards

**Found by** the tester of the operator's tools. After a backup, one node of four was rebuilt and returned, and a client deleted all 800 rows.
The backup was then unpacked in place. The cluster was `Ready` with 212 rows.

**Cause.** Unpacking leaves the files that the backup lacks: the placements, the shard map and the replicas of later generations. Those
replicas had the newest logs, so the restored ones caught up with them. Shards that had never moved kept the backup's state.

**Fix.** Each start writes its number into a file, and then into the name of a marker. An older backup replaces the file but leaves the
marker, and the node refuses to start. So it does if the identity file has a format that precedes markers. A crash cannot cause a refusal,
because the count is durable before its marker exists. A missing or corrupt count skips the check.

| Rejected option | Reason |
|---|---|
| Refuse two generations of one replica | It misses a replica that has moved away for good, and a later shard map. |
| Refuse any two markers | It refuses a backup that is refreshed by copying over the previous one. |
| Delete the later files | Nothing lists the backup's files, and an accidental copy would then destroy the newer data. |

**Cost.** Two small durable writes per start. A restore in place is also refused if no replica has moved, although it would be right, so
a rehearsal behaves like the real restore.

**Not detected.** The check needs a later marker than the backup's count. There is none if only earlier releases have run since the backup,
if the disk was full at each start since, or if the directory itself comes from an older backup and has had too few starts to pass that count.

**Test.** `MixedDirectoryProcessTest`.
