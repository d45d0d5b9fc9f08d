# `load --on-nodes` omitted the parts of a larger cluster

**Found by** the developer, while fixing the assignment of files.

**Symptom.** With `part-{node}.csv`, four files and three nodes, the load succeeded without the fourth. Restoring an
export into a smaller cluster does that.

**Cause.** No node looked at a path beyond its own.

**Fix.** Each node refuses a PATH that exists for the first id beyond the cluster. Parts on machines outside the cluster
cannot be seen, so a gap in the numbers of an export gets a notice.

**Test.** `FeedProcessTest.refusesMorePartsThanNodes`.
