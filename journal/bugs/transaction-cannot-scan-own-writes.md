# A transaction with many writes could not scan its table

**Found by.** The tester of the SQL server and the Java client.

**Symptom.** After 600 inserts, `SELECT count(*)` failed with 54000, because the filter had 1,201 terms.

**Cause.** The scan excluded the changed rows with one filter term per key cell.

**Fix.** The scan also fetches the key columns, and the connection's node omits the changed keys. All changed
rows share a partition key, so a count streams only that partition and lets the shards count the others.
[A later fix](select-sees-half-a-write.md) replaced the two reads of that shard with one.

**Test.** `TransactionsProcessTest.transactionScansAndCountsItsManyWrites`.
