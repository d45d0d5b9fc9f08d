# A backup succeeded, but could not be restored

**Found by** independent tests of 0.3.0.

**Symptom.** In three cases `backup` exited with 0 and `restore` with 2: a table's record exceeded 4 MiB, a reference table had been created while the backup
waited for a pass, or the store had answered the completion of an upload with the status 200 and no body.

**Cause.** The restore proposed the record as one command. The writer listed the tables once, before it waited. The S3 store discarded the completion's result.

**Fix.** The record travels in parts of 1 MiB, which the running job collects in the catalog. A replicated file was rejected, because the catalog's
transitions do no I/O. The [joint cut](../design/joint-backup-cut.md) has every table. A restore no longer demands a reference table that its backup lacks, because
the rows matter more than the next pass, which fails with the table's name. A completion needs an ETag, and is repeated otherwise. If the
upload has already ended, a random token in the object's metadata decides. The first version compared the size, which an earlier object can have too.

**Cost.** A record of over 4 MiB can be restored only after `cluster upgrade finalize`.

**Test.** `BackupConsistencyTest.restoresTheBackupsOfRelease030`, whose fixture has a record of 4.5 MB that 0.3.0 refused, `restoresABackupThatLacksAReferenceTable` and
`backupThatWaitsForAPassBlocksNoOtherTableAndHasItsNewReferenceTable`; `S3ResponseTest`. The fixture reaches that size with long index names, so that it compresses to 22 kB.
