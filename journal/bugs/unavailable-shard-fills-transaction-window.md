# An unavailable shard filled a client's window of transactions

**Found by** the tester of the core, before 0.3.1. The fix of [the overload](transaction-overload-stops-commits.md) had caused it.

**Symptom.** With two of five nodes dead, a quarter to a third of the transactions for healthy shards failed with `OVERLOADED`, if the same client also sent some for the others.

**Cause.** An attempt for an unavailable shard held its permit for 2 s, so a window of 256 started only 128 per second, and all others waited behind them.

**Fix.** `StalledShards` is a circuit breaker for each shard. Once a shard has answered no step for a second, its transactions wait outside the window and prepare nothing, apart from four probes per second.
The first answer releases them all. It does not ask whether the shard has a leader, so it also covers full disks. None of the tester's 12,000 healthy transactions fails now, and the slowest takes 1.3 s.

A window per shard was rejected: an attempt needs the permits of all its shards at once, so those of many shards could starve.

**Cost.** Two uncontended locks for each step, in the client.

**Test.** `TransactionOverloadTest.transactionsOfAnUnavailableShardDelayNoOthers`.
