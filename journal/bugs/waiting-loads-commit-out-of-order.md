# Loads that waited for the lock committed in an arbitrary order

**Found by** the tester of the [queue for locks](lock-waiters-flood-the-log.md). 0.3.0 has it too.

**Symptom.** Six loads of one key started a second apart during a pass. The key ended with the value of the third or the fourth, although the manual says that the later load wins.

**Causes.** The queue ordered only the load that took the lock, and the others joined it in the order of their polls. A load also made a new request each minute, which went to the end of the queue.

**Fix.** A load joins only after the commands of all loads before it in the queue have been proposed, and it waits with one request.

**Cost.** A waiting load that cannot share a commit keeps later ones from joining. A change of the controller's leader, or a load that must read its input again, can still reorder loads that overlap.

**Test.** `ConcurrentLoadTest.waitingLoadsCommitInTheOrderOfTheirUploads`.
