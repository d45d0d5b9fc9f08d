# `cluster start` sometimes reported a log record instead of a node's error

**Found by** CI on a loaded machine.

**Symptom.** The message was "node 2 exited: ... shard-1 is CLOSED", without the reason for which the node had refused to run.

**Cause.** The launcher reports the last line of the node's log. Replicas close on other threads, which could log after the error.

**Fix.** A node stops logging before it prints the error with which it exits.

**Test.** `ReplacedNodeProcessTest.copyWithAnOutdatedClusterDirectoryNamesTheMissingProperty`, which failed in one of three runs.
`NodeExitLogTest.errorStaysTheLastLineIfAnotherThreadLogsAfterIt` forces that order with a shutdown hook that logs.
