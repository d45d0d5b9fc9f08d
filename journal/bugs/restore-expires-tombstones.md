# A restore expired tombstones, also those of other tables

**Found by** independent tests of 0.3.0.

**Symptom.** After a restore between clusters whose ages differed by 40 days, `--if-newer` inserted a row again that had been deleted seconds earlier.

**Cause.** One logical clock orders edits and measures retention. The restore moved the whole cluster's clock to the backup's time, and never shifted an earlier backup.

**Fix.** A table has a time offset, which the restore sets so that the table continues at its backup's time. Each marker carries it, so shards that a split
or a recovery adds get it too. Shards add it wherever a time enters the store, and the controller in the load history. Rewriting the files was
rejected, because it would read the whole table and end the sharing of objects.

**Cost.** One addition per write.

**Test.** `BackupConsistencyTest.restoreBetweenClustersOfDifferentAgesKeepsAllTombstones`.
