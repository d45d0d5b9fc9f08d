# A log or decision reader that outlived a restore read another pass

**Found by** the tester of the fix for [views](bug-view-outlives-restore.md).

**Symptom.** A Java client held the iterables of `readPass` and `readDecisions` for a pass that was newer than the backup. After the restore another
pass got the same operation id, and both returned its entries.

**Cause.** Their requests named only the operation id.

**Fix.** Like a view, they send the operation's start time, and the shard answers `VERSION_EXPIRED` if its own differs.

**Open.** A shard drops that time with the pass's snapshot, so a reader that is next used after the later pass's snapshot has expired still reads that pass.
Keeping the time for every log would grow each checkpoint with the number of passes; it belongs in the log's file, whose format would change.

**Cost.** A map lookup for each page.

**Tests.** `RestoreTest.logOfARemovedPassDoesNotReachALaterOne` and `decisionsOfARemovedPassDoNotReachALaterOne`.
`logOfARemovedPassDoesNotReachALaterOneWithoutASnapshot` is an expected failure.
