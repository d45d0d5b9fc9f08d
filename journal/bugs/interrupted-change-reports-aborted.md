# An interrupted write threw ABORTED and was applied

**Found by.** The tester of the SQL server and the Java client. The design review added loads and
administrative calls.

**Symptom.** After `shutdownNow` or `Future.cancel(true)`, a blocking write threw `ABORTED`, which means "not
applied". All 12 interrupted inserts were in the table.

**Cause.** `Scheduler.await` maps an interrupt to `ABORTED`, while the request continues. Only the request's
own future knows whether it may have been executed.

**Fix.** Every blocking write and administrative change waits in `ChangeOutcomes.awaitChange`. A thread that
is already interrupted sends nothing. A wait that ends before the future gives `OUTCOME_UNKNOWN`. A load that
is interrupted after its commit, while it waits for compaction, returns its result. `replace-node` sent its
change as a read, and sends it as a change. Waiting without regard to the interrupt was rejected, because it
would delay a shutdown by up to the timeout.

**Test.** `InterruptedCallsProcessTest`.
