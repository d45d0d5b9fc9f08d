# A SELECT with a pending write saw half of an atomic write

**Found by.** The second tester of the SQL server and the Java client.

**Symptom.** Another client kept the sum of two rows at 100. In a transaction that had changed a third cell of
one of them, 209 of 500 results had another sum.

**Cause.** The changed rows were read by key, and the others by a later scan.

**Fix.** One scan reads the shard of the changed rows, with a filter that also matches their keys, and
`PendingOverlay` applies the changes to its rows. The other shards keep the plain filter, and so their
indexes. The changed shard is scanned without an index, and a count streams its matching rows. Splitting by
partition key instead would still divide a Java client's write of two partitions in one shard.

**Test.** `TransactionsProcessTest.scanWithAPendingWriteSeesAnAtomicWriteWhole`.
