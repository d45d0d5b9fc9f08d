# A follower acknowledged an entry after an `Error` in its flush

**Found by** the reviewer of the design, by reading. It repeats in the simulator.

**Symptom.** An `OutOfMemoryError` for direct memory interrupts a follower's append. The follower acknowledges the leader's
repeated request, although the entry is only in its heap.

**Cause.** MicroRaft stops a node after an `Exception` from `RaftStore.flush`, but only logs an `Error`. The entry is already in its
memory, so the repeated request causes no flush.

**Fix.** `LogStore.flush` closes the file and throws `IO_ERROR`, so the replica restarts from its disk.

**Test.** `LogStoreFailureTest.entryThatAFollowerAcknowledgesAfterAnErrorInItsFlushIsOnItsDisk`.
