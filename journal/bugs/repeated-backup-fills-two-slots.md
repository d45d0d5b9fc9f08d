# One backup could fill two of the `--keep` slots

**Found by** the tester of the operator's tools, once.

**Symptom.** After a change of the controller's leader during the expiry, `backup --keep 2` left two backups of that job, and had deleted the previous one.

**Cause.** The new leader repeats the job, and counted its predecessor's manifest as an earlier backup.

**Attempt.** A manifest whose catalog position followed the job's start counted as that job's own, and expired with its next attempt. That destroyed confirmed backups in two ways, so it was undone.

- In 4 of 2,000 seeds of `RecoveryScenario`, a promoted controller had missed only the end of a job. It repeated the job, and so replaced the last backup from before the loss by one from after it.
  With `--keep 1` it would do so without that rule too, so a promotion now aborts a running backup, as it does [a restore](recovery-repeats-finished-restore.md). That part stays.
- A tester put all volumes back to a snapshot. The positions went back with them, so the next backup expired every later one.

**Open.** A job id in the manifest would end the second case, but not that of a snapshot during the job: no leader can tell whether its predecessor's manifest has been confirmed. A second copy of one backup
is the smaller harm.

**Test.** `BackupExpiryTest.jobThatANewLeaderRepeatsCountsAsOneBackup`, which is expected to fail, and `PromotedJobTest`.
