# A backup failed beside a table that was replaced in a loop

**Found by** a tester of the [joint cut](../design/joint-backup-cut.md), which caused it.

**Symptom.** While a client dropped and created a staging table every second, a backup of 30 other tables failed or did not end.

**Cause.** A replaced table cost new cuts of all tables, and was replaced again before its turn in each upload.

**Fix.** From the second attempt on, a table that has been replaced since its cut is omitted, like a dropped one, unless rules refer to it.

**Cost.** Such a backup lacks that table, where 0.3.0 took a later cut of it alone.

**Test.** `BackupConsistencyTest.backupEndsBesideATableThatIsReplacedFasterThanItsUpload`.
