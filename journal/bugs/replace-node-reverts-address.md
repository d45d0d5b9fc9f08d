# `replace-node` without `--address` moved a node back to a retired address

**Found by** the tester of the operator's tools.

**Symptom.** With a cluster directory from before node 2's move, the command recorded the retired address. The replacement never caught up.

**Cause.** The default address came from the local `cluster.properties`.

**Fix.** It comes from the controller's shard map, and the command brings the whole directory up to date.

**Test.** `ReplacedNodeProcessTest.replacementWithAnOutdatedClusterDirectoryKeepsTheCurrentAddress`.
