# A closed node still wrote a file

**Found** by one failure of `NodeLifecycleProcessTest` on a loaded machine: JUnit could not delete the test's directory, in which a `timeline-ID` marker had appeared after the node's `close`.

**Cause.** `close` interrupted the node's threads and unlocked the data directory without waiting for them. An interrupt does not stop a rename. A node process exits directly afterwards, so only nodes within another JVM were exposed.

**Fix.** `NodeProcess` waits for its threads before it unlocks, for at most 2 s, because a hung disk must not prevent the exit.

**Test.** `ThreadSchedulerTest` shows the wait. The race itself has no deterministic test.
