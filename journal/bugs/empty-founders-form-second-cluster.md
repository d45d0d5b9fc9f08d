# Three emptied nodes formed a second cluster

**Found by** independent tests of 0.3.0.

**Symptom.** The founding nodes started with empty disks and a directory from before a growth, while the added nodes were down. They stayed `Ready`, and acknowledged writes, after those had returned.

**Cause.** They ignored the shard map of a caller that did not continue their own.

**Fix.** A node exits if an unknown caller's map shares no timeline with its own. A restored cluster shares its first timelines with the nodes of its abandoned history, and goes on.

**Cost.** Until an added node calls, the start is exactly a cluster's first, so nothing can prevent that interval. A cluster that was founded again on purpose,
with the old directory, exits while a former node runs; the message says which.

**After 256 timelines.** A tester suspected that a node which was down for that long would exit too. It does not, because it first adopts the caller's map, as it does any that has dropped its epoch.
But so did a second cluster. The map therefore keeps the id of the first timeline when it drops that. A cluster that had dropped it before version 9 lacks this protection.

**Test.** `SecondClusterProcessTest`, `SecondClusterTest` and `TimelineOriginTest`.
