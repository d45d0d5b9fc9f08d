# A transaction continued on the table that replaced the one it read

**Found by.** The tester of the SQL server and the Java client.

**Symptom.** After a drop and a new load, the transaction's next lookup returned a row of the new table, and
an `UPDATE` computed from the old row committed there.

**Cause.** `Session.retryIfTableIsStale` reopened any cached table that had disappeared. Pins are keyed by
table id, so the commit did not see the old pin.

**Fix.** The transaction records the table of each successful statement, and the name means that table until
the transaction ends, also after `ROLLBACK TO`. If it has been dropped, statements and open scans give 40001.

The tester of the fix found that a statement that named a column of the new table got 42703, from the old
schema. After any error that a stale schema can cause, the session checks whether the table still exists.

**Test.** `ReplacedTableProcessTest.transactionNeverContinuesOnTheReplacement`.
