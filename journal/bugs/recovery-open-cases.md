# What a recovery still cannot know or restore

**Found by** independent tests of 0.3.0. These are open, and each test is marked as expected to fail.

| Case | Reproduction | Why it stays | Test |
|---|---|---|---|
| A transaction is partial, and is not named | Stop one of five nodes, commit a write of many shards, lose two others, and recover | [No survivor has a record](../design/recovery-reconciliation.md#what-stays-open) of it | `MissedChangeRecoveryTest.transactionIsWholeOrAbsent` |
| A purged row returns | The same with purges, and the controller among the groups at risk | No survivor has the key | `MissedChangeRecoveryTest.purgeThatTheControllerHasMissedStaysInEffect` |
| A shard that has missed a split starts empty | Stop the node during a split | Its parent has deleted the rows that it would need | `RecoveryLimitTest.shardThatHasMissedASplitKeepsItsRows` |
| "No loss" is wrong | [This case](declare-lost-accepts-old-copy.md), with a snapshot of the file system | Every surviving bit equals that of a history without a loss | `RecoveryLimitTest.snapshotWhoseLaterStartNoSurvivorHasSeenCountsAsAtRisk` |
| Emptied founders serve an empty cluster | [This case](empty-founders-form-second-cluster.md), until an added node calls | It equals a first start | `RecoveryLimitTest.emptiedFoundersWaitForTheNodesThatTheirDirectoryLacks` |

Two concurrent `CREATE INDEX` statements with one name, on two tables, also both succeed, because SQL checks the name before the catalog's command. The Java client may use one name
for several tables, so the catalog cannot refuse it without a new field. `DROP INDEX` then refuses the name. The race has no test.
