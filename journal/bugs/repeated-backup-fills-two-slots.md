# One backup could fill two of the `--keep` slots

**Found by** the tester of the operator's tools, once.

**Symptom.** After a change of the controller's leader during the expiry, `backup --keep 2` left two backups of that job, and had deleted the previous one.

**Cause.** The new leader repeats the job, and counted its predecessor's manifest as an earlier backup.

**Attempt.** A manifest whose catalog position followed the job's start counted as that job's own, and expired with its next attempt. That destroyed confirmed backups in two ways, so it was undone.

- In 4 of 2,000 seeds of `RecoveryScenario`, a promoted controller had missed only the end of a job. It repeated the job, and so replaced the last backup from before the loss by one from after it.
  With `--keep 1` it would do so without that rule too, so a promotion now aborts a running backup, as it does [a restore](recovery-repeats-finished-restore.md). That part stays.
- A tester put all volumes back to a snapshot. The positions went back with them, so the next backup expired every later one.

**Fix.** No leader can tell whether its predecessor's manifest has been confirmed, so none may replace it by other data. But it can finish that backup. A manifest now names its job, by id and start time. If the cluster's latest
backup is of the running job, the new leader takes no cut, and writes the same content under a later id. The expiry counts manifests with the same job and content once, and keeps the last. That also holds for a later job, if this one had no `--keep`.

Returning the predecessor's id was the first idea. A second deposed leader's manifest could then arrive late, sort after it, and expire it.

**Cost.** If all directories are put back to the middle of a job whose backup is still the latest, that backup gets another id. Until `finalize`, manifests name no job, and the bug remains.

**Test.** `BackupExpiryTest.jobThatANewLeaderRepeatsCountsAsOneBackup`, and `PromotedJobTest`.
