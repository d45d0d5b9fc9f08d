# A sealed log that was cut between two frames was never replaced

**Found by** the tester who checked the record of clients' requests. The replica restarted every 8 s with "expected sealed logs up
to position N".

**Cause.** The verification accepted any sequence of valid frames, so it quarantined nothing after the restore had failed.

**Fix.** `FileMaintenance` compares the file's last entry with the position that the snapshot records. The same check runs before
a file is sent, so the damage cannot spread.

**Test.** `FileReplicationTest.sealedLogThatIsCutBetweenTwoFramesIsReplaced`.
