# A recovery took a starting node for a lost or an empty one

**Found by** independent tests of 0.3.0.

**Symptom.** With one lost disk and one node that was slow to start, `recover --accept-data-loss` discarded 49 of 200 acknowledged rows.

**Cause.** The answer "no handler" has the code of a refused connection. Later in the start, the handler existed before the replicas did, and listed none.

**Fix.** The handler is registered after the replicas, and answers within 5 s even if a disk does not. The client waits for a node that gives any answer, and
refuses after 2 minutes. It recognizes "no handler" by its text, because a new code would end the retries of 0.3.0's callers.

**Cost.** A node whose disk hangs must be stopped before a recovery.

**Test.** `MissedChangeRecoveryTest.startingNodeIsNotTakenAsLost`.
