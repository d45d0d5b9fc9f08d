# A leader with a nearly full disk kept leading

**Found by** the tester of the core, from reading. Only a leader compacts and stages patches, and those stop at the disk's reserve while
its log still works. The shard would then refuse writes beside two healthy replicas. In the simulator such a leader did stay.

**Fix.** Every Raft message says whether its sender has under 128 MiB free, or a hung disk. Such a leader hands over to a voter that has
neither, also during an operation, and no leader hands back to it. If all disks are nearly full, the leader stays.

**Test.** `FileReplicationTest.leaderWithANearlyFullDiskHandsOverUntilItHasSpace`.
