# A view that outlived a restore read another version

**Found by** reading, as a lead from [the client that wrote to another table](client-outlives-restore.md). It repeats in the simulator.

**Symptom.** A client held a view of a version or a pass that was newer than the backup. After the restore a load or a pass got the same number, and the
view read its rows, and wrote as if its version were current.

**Cause.** A view named only a version or an operation id, and a restored cluster reuses both.

**Fix.** They must stay ordered, so they cannot be random like table ids. A view also names the controller's time at the start of its operation. Shards keep
that time for each retained version and snapshot, and answer `VERSION_EXPIRED` if it differs. Only equality matters, so clock skew does not.
Operations of earlier releases have no time, and are not checked.

**Cost.** A map lookup for each request of a view.

**Tests.** `RestoreTest.viewOfARemovedVersionDoesNotReachALaterOne` and `viewOfARemovedPassDoesNotReachALaterOne`.
