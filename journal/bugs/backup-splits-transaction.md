# A backup had half of a transaction over two tables

**Found by** independent tests of 0.3.0.

**Symptom.** 10 of 10 restored backups had 4 to 9 such transactions.

**Cause.** The tables were cut one after the other.

**Fix.** One command [decides the cuts](../design/joint-backup-cut.md) of all tables.

**Cost.** The cut needs all locks at once, and a lost cut repeats those of all tables. The design has the measured pause.

**Test.** `BackupConsistencyTest.transactionOverTwoTablesLiesOnOneSideOfTheBackup`.
