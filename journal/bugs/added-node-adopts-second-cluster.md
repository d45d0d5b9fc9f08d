# An added node could adopt the map of a second cluster, which then went on serving

**Found by** the first process test of [the founders' exit](empty-founders-form-second-cluster.md), which failed in about half of its runs.

**Symptom.** The emptied founder kept serving. In the run whose logs were kept, the added node, which had the data, had ended at its start with an `IndexOutOfBoundsException`.

**Cause.** The founder exits when it reads a map of another origin from the caller. But the caller asks the controller's leader for its map at the same moment, and adopts that whatever its history.
If it was faster, the founder read its own map. The adopted map also lacked the groups of a split, which the start then looked up.

**Fix.** An added node ignores a leader's map that has another origin and does not list it. The lookup tolerates a missing group, because a node of an abandoned history can meet one too.

**Test.** `SecondClusterTest.addedNodeKeepsTheMapThatEndsTheSecondCluster` and `SecondClusterProcessTest`.
