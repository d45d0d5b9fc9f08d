# A cursor returned rolled-back rows

**Found by.** The tester of the SQL server and the Java client. It was a lead, and repeated at once.

**Symptom.** A cursor declared after a savepoint survived `ROLLBACK TO`, and returned rows that had been
discarded.

**Cause.** A cursor copies the pending writes when it opens, and `ROLLBACK TO` left the portals alone.

**Fix.** A portal records the latest savepoint when it starts. `ROLLBACK TO` closes those that started after
its savepoint, so a `FETCH` gives 34000.

**Test.** `TransactionsProcessTest.rollbackToASavepointClosesOnlyLaterCursors`.
