# An output directory failed after all the work

**Found by** the tester of the file connectors.

**Symptom.** The final rename failed if the directory was a mount point, or if `--log` lay inside it.

**Cause.** The first check covered neither.

**Fix.** `StagedOutput` refuses both before any work. Moving the files into a mount point one by one would give up the
atomic appearance of the output.

**Test.** `FeedProcessTest.runRefusesConflictingPathsBeforeItsWork`; `MountTableTest` for the detection of mount points.
