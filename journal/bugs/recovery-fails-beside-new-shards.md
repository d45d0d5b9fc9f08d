# `cluster recover` failed if a survivor had not heard of a split's new shards

**Found by** seed 60 of `RecoveryScenario`, after that had learned to interrupt a split.

**Symptom.** The command failed with "node 1 has not registered shard-6", after it had promoted the other shards.

**Cause.** The request brings the newest shard map, but another thread registers its new groups, and the promotion did not wait for that.

**Fix.** It waits.

**Test.** `MissedSplitRecoveryTest.survivorLearnsOfNewShardsFromTheCommand`.
