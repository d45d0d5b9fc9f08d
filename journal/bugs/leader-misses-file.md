# A leader's missing file blocked a follower

**Found by** the tester of storage and replication, from reading. It repeats in the simulator.

**Cause.** The leader answered `NOT_FOUND` and did nothing else. Followers fetch only from the leader, and its scrubber pauses
while an operation is open.

**Fix.** A request for a missing file that the log names restarts the replica, which then fetches the file from a peer.

**Test.** `FileReplicationTest.busyLeaderFetchesItsMissingFileWhenAFollowerRequestsIt`.
