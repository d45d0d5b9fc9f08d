# The queue for locks starved a backup

**Found by** the tester of [that queue](lock-waiters-flood-the-log.md), which caused the bug. No release had it.

**Symptom.** While clients queued for two tables, a backup got neither lock.

**Cause.** A backup without locks waits for the table with the oldest operation. That changed whenever an operation ended, so the backup left each queue before it reached the front.

**Fix.** It keeps requesting a table until it has its lock.

**Test.** `WaitingRequestTest.backupKeepsItsPositionWhileClientsQueueForTwoTables`.
