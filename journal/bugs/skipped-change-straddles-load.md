# A transaction skipped rows before a load and wrote others after it

**Found by** independent tests of 0.3.0.

**Symptom.** `UPDATE ... WHERE id IN (1, 2)` skipped the missing row 2, a load wrote both rows, and `COMMIT` changed only row 1. In a pinned transaction, `INSERT ... ON CONFLICT DO NOTHING RETURNING` was skipped for a deleted row, and the commit succeeded.

**Cause.** A write by key records no version, so that a pass cannot fail it, and a skipped change was sent to no shard. Only some paths noted that a statement had changed nothing.

**Fix.** `SkippedChanges` keeps them. The commit requires the current version, and if that is new, evaluates them again and fails with 40001 if one applies. Requiring the version of the read was simpler, but would have failed every transaction with a skipped `DO NOTHING` that a pass overlaps. `Session.runAtomically` notes each statement that changes nothing.

**Cost.** The commit of a transaction that has both skipped and written rows pins a version.

**Test.** `StatementOutcomeProcessTest.skippedChangeConflictsOnlyWithALoadThatWouldHaveLetItApply` and `insertOfNoRowRequiresThePinnedVersion`.
