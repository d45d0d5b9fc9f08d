# The name of a file's directory overwrote stored cells

**Found by** the tester who checked the fixes of loads and files.

**Symptom.** Loading `source=sftp/u.csv` set the `source` of stored rows, although a load keeps the columns that it
omits.

**Cause.** A file argument took the partition values above it, like a directory.

**Fix.** Only a directory argument does. A file gets a notice; a missing value can be loaded later, and an overwritten
one cannot.

**Test.** `FeedProcessTest.directoryOfAFileArgumentOverwritesNoCell`.
