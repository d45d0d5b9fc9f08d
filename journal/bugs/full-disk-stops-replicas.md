# A load that did not fit stopped a node's replicas for good

**Found by** the tester of storage and replication. A load of 150 MB on disks of 120 MiB failed while clients wrote. One node's
disk stayed full of its segments, and the node's replicas stayed stopped, also after a restart.

**Cause.** Only downloads left 64 MiB free, so the load made the Raft logs fail. A replica's start copies its log, and only an
active replica collected garbage. Each start also renewed the lease of every file.

**Fix.** `DiskReserve` applies to storage files and scratch files too. Memtables, lists and archives are exempt: with a reserve
for them, a nearly full disk could truncate no log and would fill completely. A replica that has failed on a disk error collects
garbage after it has read its log again, because the log in memory may be older than the one on the disk. A replica that is
catching up collects if the disk is nearly full. A start can only shorten a lease.

**Cost.** One `statvfs` per file and per MiB. Loads, passes and compactions need 64 MiB of free space on every node.

**Tests.** `FileReplicationTest.replicaThatStoppedOnAFullDiskDeletesItsGarbageAndRejoins` and `DiskReserveTest`.
