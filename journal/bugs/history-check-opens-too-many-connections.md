# The history check could not run on 400 nodes

**Found by** independent tests of 0.3.0.

**Cause.** `HistoryMain` opened 96 SQL connections to each node, which is 38,400 from one process.

**Fix.** It opens at most 1,200 in all, and at least one per node. Up to 12 nodes, nothing changes.

**Test.** None, because the program is a test itself.
