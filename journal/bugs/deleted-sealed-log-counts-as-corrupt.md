# A deleted sealed log counted as corrupt

**Found by** independent tests of 0.3.0 on 400 nodes: two replicas reported a missing `.sealedlog` as corrupt, without a disk fault.

**Cause.** The scrubber chooses a referenced file, and reads it in a task of low priority. If a newer snapshot made the file garbage and the task was 20 s late, the file was gone, and the replica
restarted. The verification after a start logged the same warning, without a restart. The logs of that run are lost, so we do not know which of the two it was.

**Fix.** `FileMaintenance.isFileCorrupt` is false for a file that no longer exists. A referenced file that is missing is still found, on the replica's executor, where no snapshot can come between.

**Test.** `FileReplicationTest.sealedLogThatIsDeletedBeforeItsLateScrubIsNotCorrupt`.
