# A cursor skipped the rows of a cancelled FETCH

**Found by.** The second tester of the SQL server and the Java client.

**Symptom.** After a cancelled `FETCH` and `ROLLBACK TO`, `FETCH ALL` ended normally with 585,163 of 600,000
rows.

**Cause.** A driver discards the rows of a failed statement, but the cursor had advanced past them.

**Fix.** A failure while rows are sent marks the portal, and the cursor that it fetches from. A further fetch
gives 55000, as in PostgreSQL.

**Test.** `TransactionsProcessTest.cursorCannotContinueAfterAFailedFetch`.
