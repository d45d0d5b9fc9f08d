# A worker that was started twice hung its pass

The simulator found it with seed 8972, and the tester of the core reproduced it on real nodes. A node lost its response
to `job.start` and restarted within 8 s. The pass then held the table lock until its timeout of 2 h.

## Cause

The coordinator repeated the request, and the new process ran the same attempt from round 1. The other workers had
already discarded that round. All polls succeeded, so nothing failed.

## Fix

The coordinator first asks each node for a random id of its process, and names it in every copy of the start request.
Another process refuses the request, and the pass starts its next attempt. This covers passes, `check`, `verify` and
index builds. It costs one more round trip per worker and job.

Two options were not built. Never repeating the request would make each lost message cost one of five attempts.
Comparing the node's uptime with the request's age fails for a delayed request.

## Test

`WorkerRestartTest`, and seed 8972 of the lifecycle workload in `FaultScenarioTest`. The added message changes that
seed's trace, so only the first test is sure to reach the case.
