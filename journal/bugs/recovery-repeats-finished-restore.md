# A promoted controller ran a finished restore again, and hid the table's later writes

**Found by** the tester of the operator's tools, in 5 of 11 attempts.

**Symptom.** After `recover --accept-data-loss`, a restored table had its backup's rows again, and the edits since then were in a table `recovered_ID`.

**Cause.** The survivor had seen the job start, but no table open. A promotion aborted only open operations, so the job ran again, and raced with the adoption of its own table for the name.

**Fix.** A promotion of the controller aborts a restore that has not committed.

**Test.** `PromotedJobTest`.
