# A trial restore succeeded on a backup that could not be restored

**Found by** the tester of the operator's tools.

**Symptom.** `restore --as copy` succeeded although the backup's segments were missing. After the copy and the table had been dropped, the same backup was refused.

**Cause.** A restore skipped the object of each file that the replica still had, and a recent backup shares most files with its cluster.

**Fix.** It reads and verifies those objects too.

**Cost.** A restore beside the original table now reads the whole backup. It still writes only the missing files.

**Test.** `BackupConsistencyTest.restoreBesideTheOriginalTableRefusesADamagedBackup`.
