# One backup could fill two of the `--keep` slots

**Found by** the tester of the operator's tools, once.

**Symptom.** After a change of the controller's leader during the expiry, `backup --keep 2` left two backups of that job, and had deleted the previous one.

**Cause.** The new leader repeats the job, and counted its predecessor's manifest as an earlier backup.

**Fix.** A manifest whose catalog position follows the job's start is that job's own, and expires with its next attempt.

**Mistake.** That alone destroyed a confirmed backup in 3 of about 1,800 seeds of `RecoveryScenario`. A promoted controller that had missed only the end of a job repeated it, and so replaced the last
backup from before the loss by one from after it. With `--keep 1` it would have done so before this change too. A promotion now aborts a running backup, as it does [a restore](recovery-repeats-finished-restore.md).

**Test.** `BackupExpiryTest.jobThatANewLeaderRepeatsCountsAsOneBackup` and `PromotedJobTest`.
