# One failed `access` call emptied a replica

**Found by** the reviewer of the design.

**Symptom.** After one EIO from `access(2)` on `metadata`, a cluster of one node started without its table, and deleted
the segments 20 s later. A `metadata` file that was really missing had the same effect, which the test below confirmed.

**Cause.** `Files.exists` is false after any error, and `LogStore` took a replica without metadata for a new one.

**Fix.** `FileSystemDisk.exists` is false only for `NoSuchFileException`. That also covers the identity file, the placement
and the shard map. `LogStore` creates a log only in a directory that has nothing but the unused logs of an interrupted
creation. Otherwise the missing metadata is corruption: the replica copies its peers' state, or keeps its files and stays
stopped if it has no peer. Discarding a damaged log used to delete the metadata, and writes an empty one instead.

**Tests.** `FileSystemDiskTest`, and `LogStoreFailureTest.onlyReplicaKeepsItsFilesWhileItsMetadataIsMissing`.
