# Inserts used up the disk's reserve, and then nothing could be read or dropped

**Found by** independent tests of 0.3.0.

**Symptom.** With 70 MiB free on three nodes, 1,410 inserts of 40 KB filled the disks. The replicas stopped, so `export` and `drop` got no response.

**Cause.** Only the memtables' size refused writes, and its limit exceeds the reserve of 64 MiB with any realistic heap.

**Fix.** Followers already reported their free space below 128 MiB. The leader now derives what a majority of the voters has, and `LogSpace` refuses a
row write that would leave under 24 MiB, counting the writes in flight. A replica measures its disk after every 256 KiB of entries, because the
maintenance runs only every 0.9 s. The leader's own disk would not do as the measure: it hands over to the node with the most space. A first limit of
32 MiB failed `SplitTest`, which writes beside an aborted split with that much free.

**Cost.** Deletes are refused too, since they free nothing until a compaction has space. Writes in flight are counted only below 128 MiB, so a burst
of over 100 MiB that one node accepts at once can still fill a disk.

**Test.** `DiskReserveTest.rowWritesLeaveSpaceForReadsAndADrop`, with two and with three small disks.
