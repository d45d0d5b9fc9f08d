# A delayed `replace-node` request reverted a later move

**Found by** the tester of the fix for [delayed commands](delayed-command-runs-twice.md).

**Symptom.** A proxy delayed the first attempt to move a node to B. The retry succeeded, and so did a move to C. The first attempt then moved the node
back to B, and the process at C refused to start.

**Cause.** The controller recognised a duplicate only while the node had the requested address.

**Fix.** The client reads the shard map first, and sends the node's recorded replacement count plus 1. The controller refuses to change the address if it
has recorded that count already. Configured counts take no part, because the client's cluster directory may differ from the controller's. The check
precedes the proposal, so old logs replay unchanged.

**Cost.** One more read of the shard map for each `replace-node`.

**Test.** `DelayedRequestTest.delayedReplacementDoesNotRevertALaterOne`. `replacementThatAppliesAfterItsTimeoutHasAnUnknownOutcome` fails if the request is sent as an idempotent read.
