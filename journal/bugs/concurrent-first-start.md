# Two concurrent first starts created the cluster twice

**Found by** the tester of the operator's tools. Of two `cluster start` commands on a new directory, one waited until its timeout, or
failed on `node-options.properties.tmp`.

**Cause.** Both generated an id and passwords, and one kept those that the other overwrote. Both also used one temporary file for the
heap size. The [earlier fix](concurrent-cluster-start.md) locked only the nodes' starts.

**Fix.** The creation holds a file lock, in `cluster init` too, and a start that loses opens the winner's cluster. The heap size is
written under a lock.

**Test.** `ConcurrentStartProcessTest`.
