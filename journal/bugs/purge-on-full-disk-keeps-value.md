# A follower with a full disk kept a purged value

**Found by** independent tests of 0.3.0. With 50 MiB free, the node still had the value in its Raft log after five minutes.

**Cause.** The follower could not fetch the purge's files, so it never applied the purge. It discards its data for a snapshot that does not fit only if that frees 1 MiB.

**Fix.** It also discards its data if the snapshot has a purge that it lacks. That alone changed nothing: the leader kept the purge's entry for the lagging follower, and so never
sent a snapshot. A leader now drops the entries up to a purge after one release interval of 30 s.

**Cost.** Such a replica is empty instead of stale until it has space, so it cannot help its shard through the loss of another node. Discarding for every oversized snapshot would
be simpler, and was rejected for that reason.

**Test.** `PurgeTest.followerWithAFullDiskLosesTheValuesToo`.
