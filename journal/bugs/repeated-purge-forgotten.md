# A repeated purge that aborted was forgotten

**Found by** the tester of backups and recovery, by reading.

**Symptom.** A recovery repeated a [missed purge](recovery-restores-purged-rows.md) while a disk was full. The purge aborted, the recovery reported success, and the row was readable again.

**Cause.** The catalog dropped a missed purge after any failure whose code was not retryable. A full disk and eight slow attempts are such failures, although both pass.

**Fix.** Only a commit, or the finding that no file has the key, ends the repetition. A purge that has failed is repeated once per second.

**Cost.** The promoted shards refuse writes for as long as the purge fails, and `cluster recover` names the table.

**Test.** `MissedChangeRecoveryTest.repeatedPurgeThatAbortsIsRepeatedAgain`.
