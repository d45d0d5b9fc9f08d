# Concurrent sorts failed each other

**Found by** the measurement of overload that followed the move of the SQL engine into its own process.

**Symptom.** With 40 sessions instead of 4, a node of 256 MiB completed 0.39 large sorts per second instead of 1.91. The others failed with 53200.

**Cause.** All of them gathered their rows at once, and exhausted the engine's memory halfway.

**Fix.** They wait in line, in `GatherAdmission`. [The design](../design/engine-process.md#overload) has the attempts and the cost.

**Test.** `ConcurrentSortTest` and `GatherAdmissionTest`.
