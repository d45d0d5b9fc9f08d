# pgjdbc reports committed statements of a batch as failed (open)

**Found by.** The review of the known issues, and the tester of the SQL server.

**Symptom.** With `fdrepair.atomic_batches = off`, a batch of three inserts and a duplicate commits three
rows, but `getUpdateCounts` reports none as applied. With the default setting and autocommit, a batch of 300
inserts and a duplicate commits 255 rows, although the manual called it one transaction.

**Cause.** pgjdbc sends Sync after every 255 statements. After an error it marks every statement since the
last Sync as failed, because PostgreSQL would roll them back. The server does send a correct CommandComplete
for each committed statement.

**Fix.** None is possible in the server. It cannot undo writes to several shards atomically, which is why the
setting exists. A ReadyForQuery that no Sync has requested would end the driver's processing of the batch, and
withholding the error would hide a failed write. The counts are right with the default setting. The manual
states both behaviours.

**Test.** `TransactionsProcessTest.updateCountsOfANonAtomicBatchMatchWhatWasCommitted` is expected to fail.
`longJdbcBatchIsAtomicOnlyWithoutAutocommit` checks the manual.
