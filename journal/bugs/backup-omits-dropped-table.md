# A backup silently lacked a table that was dropped or replaced during its upload

**Found by** a tester of backups, as a lead. The fix of [another bug](backup-fails-beside-staging-table.md) had extended it from dropped to replaced tables.

**Symptom.** `backup` exited with 0, and `backups --verify` passed, but the backup lacked a table that had existed at its cut. An accidental drop during a backup so
lost the table from the latest backup too, and `--keep 1` then deleted the only one that had it.

**Cause.** A shard released a table's cut at its drop. The writer could then only omit the table, or cut all tables again, which a staging table outruns.

**Fix.** A cut outlives its table, and reading it needs no table. The controller releases all cuts at the end of a job with a retention that names no table, because
a shard may have none left. The rule for omitting tables is deleted.

**Cost.** A drop frees the table's space only after a running backup. Each backup adds one log entry per shard. A node of 0.3.0 still loses the cut, so during a rolling
upgrade a backup starts again, up to 20 times, and then fails.

**Test.** `BackupConsistencyTest.backupHasATableThatIsReplacedFasterThanItsUpload` and `tableThatIsDroppedDuringTheUploadIsRestoredAndItsFilesAreThenDeleted`.
