# A start that the library check refused had already claimed the data directory

**Found by** reading, in the review of the promises.

**Symptom.** A release that is extracted over an earlier one has the unpatched MicroRaft on its class path, and refuses to start. By then it had raised the
version in `identity`, so the earlier release refused the directory too.

**Cause.** `RaftService`'s constructor ran the check, after `DataDirectory.claimDirectory`.

**Fix.** `Node.start` runs it first.

**Test.** `RaftLibraryCheckTest`, which plants the unpatched quorum.
