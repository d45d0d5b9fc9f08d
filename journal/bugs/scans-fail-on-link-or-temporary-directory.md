# One broken link, or a full temporary directory, failed SQL scans

**Found by** independent tests of 0.3.0.

**Symptom.** With the packets between two nodes dropped, `SELECT *` on one of them failed after 133 s, although reads by key went through the third.
With 0.5 MiB free in the temporary directory, `SELECT *` of 400,000 rows failed with 58030.

**Cause.** The sessions' client had the node's direct transport. A scan logs the keys that it returns, in case it must resume, and a failure of that log ended it.

**Fix.** Sessions use the same client as the rest of the node. A scan whose log cannot be written goes on, and fails with a retryable error only if it then loses its node.
The log also leaves the 64 MiB that are reserved for Raft logs.

**Cost.** With under 64 MiB free in its temporary directory, a long scan cannot resume.

**Tests.** `LostReaderProcessTest.sessionsUseTheNodesRelays`, `KeyLogTest.fullDiskFailsOnlyARead`.
