# repairTable threw UNAVAILABLE and its pass committed

**Found by.** The tester of the SQL server and the Java client.

**Symptom.** The controller lost its quorum for 30 s after the pass had started. The call threw `UNAVAILABLE`,
"safe to repeat", and the pass committed later. The commands `repair`, `undo` and `reject` wait in the same
way.

**Cause.** The poll for the end of the pass is a read, and its failure escaped unchanged.

**Fix.** `PassClient.runPass` starts and awaits a pass, and reports every failure after the start as
`OUTCOME_UNKNOWN`. `awaitPass` does the same unless the pass or the table does not exist. Leaving `awaitPass`
a plain read was rejected, because the documented `awaitPass(table, startReject(...))` would keep the fault. A
program that repeats `awaitPass` after `UNAVAILABLE` must do so after `OUTCOME_UNKNOWN`; the history
workload's `Retries` was such a program.

**Test.** `AdminOutcomeTest.passWhoseEndCannotBeReadHasAnUnknownOutcome`.
