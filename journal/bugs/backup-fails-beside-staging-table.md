# A backup failed beside a table that was replaced in a loop

**Found by** a tester of the [joint cut](../design/joint-backup-cut.md), which caused it.

**Symptom.** While a client dropped and created a staging table every second, a backup of 30 other tables failed or did not end.

**Cause.** A replaced table cost new cuts of all tables, and was replaced again before its turn in each upload.

**Fix.** The first fix omitted such a table from the second attempt on, which was [a silent loss](backup-omits-dropped-table.md). Now the cut outlives the drop.

**Test.** `BackupConsistencyTest.backupHasATableThatIsReplacedFasterThanItsUpload`.
