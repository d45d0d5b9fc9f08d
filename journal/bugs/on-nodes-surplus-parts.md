# `load --on-nodes` omitted the parts of a larger cluster

**Found by** the developer, while fixing the assignment of files, and by the tester of the operator's tools.

**Symptom.** An export of four nodes restored 7,599 of 10,000 rows on three nodes, with exit code 0.

**Cause.** No node looked at a path beyond its own, and nothing recorded how many parts an export has.

**Fix.** Each node refuses a PATH that exists for the first id beyond the cluster. That was the first fix, but it cannot
see the disks of machines that have left. The nodes therefore name their parts `part-00003-of-00008`, and `ExportParts`
refuses an incomplete set on the nodes. Through the client it gives a notice, so that parts can be loaded in batches.
Exports of earlier releases have no count, and get only the first check.

**Test.** `FeedProcessTest.refusesMorePartsThanNodes` and `restoresAnExportOfTheNodesOnlyWithAllOfItsParts`.
