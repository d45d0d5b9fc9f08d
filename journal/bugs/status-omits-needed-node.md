# `cluster status` did not name the node for which a shard waited

**Found by** the developers, from the known issues on old disks and restarts.

**Symptom.** The replicas of a leaderless shard were "catching up with the other replicas". With several nodes down, nothing said which to start.

**Cause.** A replica describes only its own state.

**Fix.** `ClusterStatuses` has the shard map and all nodes' states. For each inactive replica of a leaderless group, it names the group's
nodes that are down. It uses the placement, so during a move it omits a voter that is being removed.

**Cost.** None; the protocol is unchanged.

**Test.** `ClusterStatusesTest`.
