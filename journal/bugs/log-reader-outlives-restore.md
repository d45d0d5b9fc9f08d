# A log or decision reader that outlived a restore read another pass

**Found by** the tester of the fix for [views](view-outlives-restore.md).

**Symptom.** A Java client held the iterables of `readPass` and `readDecisions` for a pass that was newer than the backup. After the restore another
pass got the same operation id, and both returned its entries.

**Cause.** Their requests named only the operation id.

**Fix.** Like a view, they send the operation's start time, and the shard answers `VERSION_EXPIRED` if its own differs.

A shard drops that time with the pass's snapshot, so the first version still read a later pass whose snapshot had expired. Keeping the time for every log would
grow each checkpoint with the number of passes. A page therefore says whether the shard has matched the time. If not, the client compares the pass with
the controller's record before it returns the page.

**Cost.** A map lookup for each page, and one call to the controller for each page of a pass without a snapshot.

**Tests.** `RestoreTest.logOfARemovedPassDoesNotReachALaterOne` and `decisionsOfARemovedPassDoNotReachALaterOne`.
`logOfARemovedPassDoesNotReachALaterOneWithoutASnapshot` covers both after the expiry.
