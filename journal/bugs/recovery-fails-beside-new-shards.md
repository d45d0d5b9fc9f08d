# `cluster recover` failed if a survivor had not heard of a split's new shards

**Found by** seed 60 of `RecoveryScenario`, after that had learned to interrupt a split.

**Symptom.** The command failed with "node 1 has not registered shard-6", after it had promoted the other shards.

**Cause.** The request brings the newest shard map, but another thread registers its new groups, and the promotion did not wait for that.

**Fix.** It waits. Seed 300,023 found the reverse: a promoted controller's log added the groups after the plan was made, and the command failed because those had no leader. It no longer waits for such groups,
which have no table. Only that seed has shown this case.

**Test.** `MissedSplitRecoveryTest.survivorLearnsOfNewShardsFromTheCommand`.
