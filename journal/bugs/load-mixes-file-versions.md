# A load committed a mix of two versions of a file

**Found by** the tester of the file connectors.

**Symptom.** A producer renamed a new version over a CSV file during its load. The table had 66,314 rows of one version
and 73,686 of the other.

**Cause.** Each split opens the path again, and only `run` compared modification times afterwards.

**Fix.** `InputPath` records the inode, size, modification time and change time when it lists a file. `InputFiles`
compares them before the header, after each split, and for all files in `RowSource.finishReading`, which precedes the
commit. The modification time alone misses `cp -p`. Keeping descriptors open was rejected: it does not cover a write in
place or a restarted node. The cost is a few `stat` calls per file, and that `chmod` or a new hard link during a load
fails it.

**Test.** `InputFilesTest.refusesAFileThatIsReplacedBetweenTwoReads`.
