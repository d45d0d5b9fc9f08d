# After the remedy that the placement error named, a node stayed recovering

**Found by** the tester of the fix for [edited hosts](edited-host-changes-placement.md).

**Symptom.** A node started with an empty disk on a new host, without `initial_host`. With the line added it refused to start, and said to delete
`initial-placement`. After that it stayed `recovering`, with 11 replicas instead of 6.

**Cause.** An empty data directory accepts any placement. By inference, the surplus replicas are those that the node created under the wrong one.

**Fix.** If only this node refuses, the error says to move its data directory aside and start with an empty one, after which the tester's cluster became ready.
Only the message changed: a node that keeps its directory keeps the surplus replicas. Deleting them automatically would lose data if the file were deleted under a wrong configuration.

**Test.** `InitialHostProcessTest` checks the advice.
