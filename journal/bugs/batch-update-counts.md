# pgjdbc reports committed statements of a batch as failed

**Found by.** The review of the known issues, and the tester of the SQL server.

**Symptom.** With `fdrepair.atomic_batches = off`, a batch of three inserts and a duplicate commits three
rows, but `getUpdateCounts` reports none as applied. With the default setting and autocommit, a batch of 300
inserts and a duplicate commits 255 rows, although the manual called it one transaction.

**Cause.** pgjdbc sends Sync after every 255 statements. After an error it marks every statement since the
last Sync as failed, because PostgreSQL would roll them back. The server does send a correct CommandComplete
for each committed statement.

**No server can commit each statement and get the counts right.** This follows from the source of pgjdbc 42.7.15. Call the statements between two of its Sync messages a window.

1. At the first error, `BatchResultHandler.handleError` sets every count from `committedRows` on to `EXECUTE_FAILED`.
2. Only `secureProgress` advances `committedRows`. With the extended protocol, `QueryExecutorImpl` calls it only between windows,
   whose size the driver chooses from its own estimate of the responses.
3. Each result writes the count at an index that then advances, and the error advances it too. So no later message can rewrite
   the count of the window's first statement.

Whatever a server sends, an error in a window therefore marks its first statement as failed. The count is right only if that
statement is not committed, but the setting promises that it is.

| Attempt | Why it fails |
|---|---|
| Send the error first, and the completions after it | The first statement is still marked, and the error names the wrong entry. |
| Send a ReadyForQuery before the error | The driver ends the window there, and takes the error for the result of its next statement. |
| Report the failure as a warning with a count of 0 | `executeBatch` returns normally although a write is missing. |
| Check all conditions first, and write at Sync | Statements would not commit by themselves, and a shard can still fail after another has committed. |

The counts are exact with `preferQueryMode=simple`, where the driver secures each statement, and with the default setting.

**Fix.** With pgjdbc's extended protocol, each window is one transaction, as it is by default and in PostgreSQL. The setting exists for
batches of over 10,000 rows, which the windows already divide. Refusing it would also have stopped the batches that succeed.

**A regression of that fix**, found by its tester: a window beyond a transaction's limits was refused with 54000, as with 12,000 rows under `reWriteBatchedInserts` or 255 rows of 15 KB, and one with several schema changes with 0A000.
0.3.0 accepted those with the setting off. Such a window now commits its earlier statements when the next one does not fit, and each schema change by itself.
By the steps above, no count can be right after a later error in that window. That error therefore becomes 40003, and names the number of committed statements and the original error.

**Cost.** A program that resumed after the entry that the exception's message names must use `getUpdateCounts`. The statement that does not fit runs twice.

**Tests.** `TransactionsProcessTest.updateCountsOfANonAtomicBatchMatchWhatWasCommitted` compares the counts with the rows. It used to require three committed rows and three reported ones, which the steps above rule out.
`nonAtomicBatchIsDividedAtTheLimitsOfATransaction` and `errorOfADividedBatchNamesTheCommittedStatements` cover the regression.
