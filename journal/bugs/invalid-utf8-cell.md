# Bytes that are not UTF-8 made every export unrestorable

**Found by.** The second tester of the SQL server and the Java client.

**Symptom.** `Mutation.setValue` stored Latin-1 bytes. A CSV export replaced them with U+FFFD, so two keys
became one, and `load` refused the Parquet export.

**Cause.** Writes and loads checked only sizes, and the CSV writer decodes with replacement.

**Fix.** The client refuses such a cell or new key in a write and in a load, which scans each cell once more.
An export fails on a stored one, and names its row and column. Such a row can still be read, updated and
deleted.

**Test.** `RowApiTest.refusesBytesThatAreNotUtf8`;
`CommandsProcessTest.exportRefusesAStoredCellThatIsNotUtf8`.
