# On full disks, a backup used up the reserve and failed with "lost the cut"

**Found by** a tester of backups, on three nodes whose inserts had been refused for lack of space.

**Symptom.** The free space fell from 23 MiB to under 2.5 MiB, and each backup failed with a message that named no disk.

**Cause.** A cut flushes the memtables, and flushes may use the reserve, because they normally let the log shrink. A failed flush counted as a lost cut, and was repeated 20 times.

**Fix.** A shard's leader refuses to prepare the cut if six replicas with its unflushed memtables would leave a majority of the disks with under 12 MiB. That is half of the space at which row writes
stop, so a cluster that refuses writes can still be backed up if its memtables are small. The error says that the disks are full.

**Cost.** The estimate uses the heap size of the memtables, so it may refuse a cut that would just have fitted. Uploading memtables from the heap would need no space, but also a second
path for writing and verifying their files.

**Test.** `BackupConsistencyTest.cutThatWouldUseUpTheDiskReserveIsRefused`.
