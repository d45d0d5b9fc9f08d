# `cluster upgrade finalize` turned off the backup schedule of a cluster that had moved

**Found by** the tester of the operator's tools.

**Symptom.** An upgraded cluster moved to other addresses, and its operator set the schedule again, as the manual says. `finalize` then turned it off, without a word.

**Cause.** The command that records a copy needs version 9, so it ran only then, and took any schedule for an inherited one. Until then, a copy even kept its original's.

**Fix.** A schedule has the token of the copy that set it, in a field that 0.3.0 passes through. Before version 9, a leader turns a schedule without its token off with the old command. `finalize` keeps one with it.

**Test.** `BackupIdentityTest`. The part before version 9 was checked only on processes.
