# A restore succeeded without its table, or with another cluster's rows

**Found by** independent tests of 0.3.0.

**Symptom.** `restore` exited with 0 after a recovery had aborted it. At a shared location it took the latest backup of any cluster. After `--as`, `DROP INDEX`
for the copy dropped the original's index.

**Cause.** The job waited for its operations to close, and never read their outcomes. The default read no cluster id. Index names were copied, and SQL takes the first table with one.

**Fix.** The operations share one decision, which the job's record keeps. The default is the cluster's own latest backup, or that of the only cluster at the
location, and is otherwise refused with the candidates. An index whose name is taken gets a number, and `DROP INDEX` refuses a name that several tables have,
as after a restore by 0.3.0 or two concurrent statements. `backups --verify` fails for a location without backups, such as a mistyped one.

**Cost.** A new cluster needs `--backup` at a location that several clusters have used.

**Test.** `BackupConsistencyTest.restoreThatARecoveryAbortsFails` and `indexOfACopyGetsAFreeName`; `BackupExpiryTest.clusterWithTheSameIdAndAnotherHistoryKeepsItsBackupsAndGetsItsOwnRows`.
