# `load --on-nodes` refused an export of which one node had no part

**Found by** the tester of the file connectors.

**Symptom.** A node that was dead or led no shard during the export has no directory. Beside a dead node, the load was
also silent for 124 s before it failed.

**Cause.** Every node had to find a file. The wait is the time for a node to restart.

**Fix.** A node may lack files if the others have exactly the parts 0 to the shard count. Accepting any node without
files would hide an unmounted disk. The wait stays, because a load must survive a restart and the dead node may have
files; a notice at the start names the node and the time.

**Test.** `FeedProcessTest.loadsAnExportOfWhichSomeNodesHaveNoPart`,
`NodeFilesTest.nodeMayLackFilesOnlyIfTheOthersHaveEveryPartOfAnExport`.
