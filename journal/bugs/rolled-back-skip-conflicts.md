# A skipped write gave 40001 after `ROLLBACK TO`

**Found by** a tester of the SQL fixes, as a lead. It repeated at once.

**Symptom.** A transaction read a version that a pass then replaced. It rolled back a `DELETE` of no row, and its `COMMIT` failed,
although it succeeds after the rollback of a write that changed a row.

**Cause.** The [record of a skipped write](stale-version-skips-write.md) was not part of a savepoint.

**Fix.** A savepoint stores and restores it.

**Test.** `TransactionsProcessTest.skippedWriteThatWasRolledBackIsNoConflict`.
