# A load of over an hour lost its first segments

**Found by** the tester of the core, by reading. It repeats in the simulator.

**Symptom.** The load failed at its end, when it staged its files.

**Cause.** Nothing references a load's segments before that, and the garbage collector gives such a file an hour.

**Fix.** `ShardLoad` extends their leases every minute. Followers still delete their early copies, and fetch them again when the load stages them.

**Test.** `ClientLifetimeTest.loadThatTakesOverAnHourKeepsItsSegments`.
