# A single node without a replica's directory answered as if it were empty

**Found by** a tester of the fix for [a missing `metadata` file](failed-access-empties-shard.md).

**Symptom.** A cluster of one node lacked the whole directory of the controller or of a shard. It said `Ready`, and answered that the table did not exist, or with no rows.

**Cause.** A replica without files is a new one. In a larger cluster its peers show otherwise, but this one has none.

**Fix.** `OnlyReplicas` creates the metadata of all replicas before the node writes its identity file. A claimed directory therefore has every replica, also after a
crash in the first start, and the node refuses to start without one. A marker file written after the first start would not have protected the directories of earlier releases.

**Cost.** One more file per group at the first start. A directory whose first start under an earlier release ended before its replicas opened is refused, and must be emptied.
A wholly empty data directory still starts a new cluster.

**Test.** `MissingReplicaProcessTest`.
