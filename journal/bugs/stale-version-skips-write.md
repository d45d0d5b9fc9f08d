# A write was skipped on an outdated version, and COMMIT succeeded

**Found by.** The second tester of the SQL server and the Java client.

**Symptom.** A transaction read a table, a load committed, and another client inserted a row. The
transaction's `DELETE` of that row reported 0 rows, and its `COMMIT` succeeded. An `INSERT` could report a
duplicate of a deleted row.

**Cause.** Conditions are evaluated on the pinned version, which stops receiving writes at the next commit.
The version was checked only if a write was pending.

**Fix.** A skipped change makes `COMMIT` check the pinned versions, and an `INSERT` checks its table before it
reports a duplicate. Each check is one controller request.

**Test.** `TransactionsProcessTest.conditionThatFailsOnAnOutdatedVersionIsAConflict`.
