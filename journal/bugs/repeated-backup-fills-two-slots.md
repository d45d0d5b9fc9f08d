# One backup could fill two of the `--keep` slots

**Found by** the tester of the operator's tools, once.

**Symptom.** After a change of the controller's leader during the expiry, `backup --keep 2` left two backups of that job, and had deleted the previous one.

**Cause.** The new leader repeats the job, and counted its predecessor's manifest as an earlier backup.

**Fix.** A manifest whose catalog position follows the job's start is that job's own, and expires with its next attempt.

**Test.** `BackupExpiryTest.jobThatANewLeaderRepeatsCountsAsOneBackup`.
