# A CSV export lost U+FEFF at the start of its first column's name

**Found by** the tester of the manual.

**Symptom.** The export loaded with another column name, so `--key` failed.

**Cause.** The character was the file's first, where it is a byte order mark.

**Fix.** Such a name is quoted.

**Test.** `CommandsProcessTest.exportKeepsAByteOrderMarkInTheFirstColumnName`.
