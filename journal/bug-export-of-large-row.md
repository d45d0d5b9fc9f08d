# An export with a row over 3 MiB could not be loaded

**Found by** the tester of the operator's tools.

**Symptom.** Updates grew a row to 4.5 MB, and `load` refused the whole export.

**Cause.** `RowPartitioner` applied the limit of one Raft entry, although a load does not pass through the log.

**Fix.** The shard's leader accepts 16 MiB, which is what writes can reach because small cells are not checked, or a
thirty-second of its heap, which is what partial loads can reach. The limit of 8 MiB would still have refused such rows.
A larger row gets an error that names the heap it needs. A row is one request, so a fifteenth of the heap and 63 MiB
also bound it.

**Test.** `FeedProcessTest.restoresTheLargestRowThatWritesCanGrow`, on nodes of 384 MiB.
