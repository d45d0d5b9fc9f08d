# COMMIT changed the table that replaced its target

**Found by.** The tester of the SQL server and the Java client.

**Symptom.** One session ran `BEGIN` and `DROP TABLE t` or `COPY t FROM STDIN`. Another dropped `t`, created
it again and inserted rows. The first session's `COMMIT` dropped or overwrote the new table.

**Cause.** A deferred operation held only the name. `AdminClient` fetched the table id when the operation ran,
so the controller compared the new table with itself. `CREATE INDEX` and `DROP INDEX` had the same fault.

**Fix.** `AdminClient` and `BulkLoader` can be bound to an `ExpectedTable`. The statement records the id that
it saw, and the controller checks it in the command that takes the lock. A missing or replaced table gives
40001, also for a pending `DROP TABLE IF EXISTS`. Reads of passes and rules carry the id too, so a poll, a
page or a table handle cannot continue on a later table of that name. `awaitPass`, `readAllPasses`, `verify`
and `check` make one more controller request for it.

**Test.** `ReplacedTableProcessTest.pendingOperationSparesTheReplacement` and
`copyToADroppedTableIsAConflict`; `AdminOutcomeTest.handleOfADroppedTableReadsNoPassOfItsReplacement`.
