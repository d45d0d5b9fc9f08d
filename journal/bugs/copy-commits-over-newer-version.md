# COPY FROM in a transaction reverted a committed pass

**Found by.** The tester of the SQL server and the Java client.

**Symptom.** A transaction read a table, a pass or a load committed, and the transaction wrote the stale
values back with `COPY FROM`. `COMMIT` succeeded. With `UPDATE` it gave 40001.

**Cause.** Only row writes carried the pinned version, and only that of the written table.

**Fix.** The commands that begin a load or a drop carry a required version. The same command takes the table's
lock, so the version cannot change before the decision. Commands of earlier releases lack the field and replay
unchanged. The other tables that the transaction used are checked at the controller directly before the write.
That check is not atomic with the write; making it so would need a lock on tables that are only read. It costs
one controller request per such table, and a transaction that reads one table and writes another must be
repeated after a pass on the first. Row writes of a transaction on one table make no further request.

**Test.** `ReplacedTableProcessTest.commitRequiresTheVersionThatWasRead`.
