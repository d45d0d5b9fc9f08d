# A follower with a full disk could not fetch the snapshot that would free it

**Found by** the tester of storage and replication, from reading. It repeats in the simulator: the follower's log names the files
of a dropped table, so they stay, and the snapshot's files do not fit beside them.

**Fix.** If a snapshot's download is refused for space, the snapshot is beyond the follower's log, and at least 1 MiB of the
follower's files are not in it, the follower discards its log as a damaged replica does. That loses no copy that counts: the other
two voters have committed everything that the log holds. Files that a failed download did fetch get the short lease.
A smaller reserve for snapshots was rejected, because it only moves the threshold.

**Test.** `FileReplicationTest.followerDeletesItsObsoleteDataToMakeSpaceForASnapshot`.
