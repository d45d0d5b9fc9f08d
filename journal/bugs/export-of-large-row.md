# An export with a row over 3 MiB could not be loaded

**Found by** the tester of the operator's tools.

**Symptom.** Updates grew a row to 4.5 MB, and `load` refused the whole export.

**Cause.** `RowPartitioner` applied the limit of one Raft entry, although a load does not pass through the log.

**Fix.** The shard's leader accepts 16 MiB, which is what writes can reach because small cells are not checked, or a
thirty-second of its heap, which is what partial loads can reach. The limit of 8 MiB would still have refused such rows.
A larger row gets an error that names the heap it needs. A row is one request, so a fifteenth of the heap and 63 MiB
also bound it.

With only that change, `--on-nodes` and 24 such CSV rows ended all nodes with an `OutOfMemoryError`: the header's sample
held 20 rows, and a split reserves its memory before it knows the row sizes. The sample is limited to about a million
characters, and one split per process reads large rows at a time. Rows of 7 MiB then load on nodes of 128 MiB, and rows
of 16 MiB on nodes of 256 MiB. On those heaps, such Parquet files get `LIMIT_EXCEEDED` and load only through the client.

**Test.** `FeedProcessTest.restoresTheLargestRowThatWritesCanGrow` and `nodesReadLargeRowsWithinTheirHeap`, on nodes of
384 MiB.
