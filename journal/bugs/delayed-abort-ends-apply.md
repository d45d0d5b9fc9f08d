# A delayed abort ended a later apply of the same pass

**Found by** a tester of the fix for [delayed commands](delayed-command-runs-twice.md), as a lead. It repeats in the simulator.

**Symptom.** The first attempt to abort a dry run was delayed, and the dry run completed. The attempt arrived during its `--apply`, and aborted that.

**Cause.** The request named only the pass number, which an apply shares with its dry run.

**Fix.** The request has the catalog's position, and spares an operation that began after it.

**The other requests, by reading.** The deletion of passes and the drop name a table id, and a repetition changes nothing. The commit and the abort of a load name
its operation. A late begin of a load only holds the lock until its lease expires. All others have a request id and a position, or a replacement count.

**Cost.** One more round trip for an abort.

**Test.** `DelayedRequestTest.delayedAbortDoesNotReachTheApplyOfTheSamePass`.
