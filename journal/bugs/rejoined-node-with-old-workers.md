# A node that rejoined with old workers aborted its pass

**Found by** the simulator, on one of about 140 new seeds. A worker failed with `round 16 after 25 rounds`, and the pass ended as aborted after one attempt. No invariant on the data failed.

**Cause.** A node was cut off in round 16, and the others went on to round 25 without it. After further losses it rejoined, and still reported its old workers and their round. A new assignment
starts at the least round that any host reports, but an instance can repeat only its last round. The resulting internal error is not retried.

**Fix.** If the hosts' rounds differ by more than one, the assignment fails as unavailable, so that the pass starts another attempt from the same snapshot.

**Cost.** That attempt repeats all rounds. Discarding the old workers and replaying them would be faster, but all nodes of both releases must compute the same assignment.

**Test.** `WorkerAssignmentTest.hostWithTheWorkersOfAnEarlierRoundEndsOnlyTheAttempt`.
