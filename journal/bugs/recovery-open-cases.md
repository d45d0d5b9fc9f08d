# What a recovery still cannot know or restore

**Found by** independent tests of 0.3.0. These are open, and each test is marked as expected to fail. In each, two histories leave the same bits on every surviving disk, but need different results.

## A transaction is partial

Stop one of five nodes, commit a write of many shards, lose two others, and recover (`MissedChangeRecoveryTest.transactionIsWholeOrAbsent`).

The rows of the promoted shard were only on the two lost disks, so the transaction cannot be completed. Storing every part on all participants would multiply its bytes by their number, for as long as
any replica is down. It cannot be removed either: its other parts were acknowledged, they are on intact shards, and later writes may depend on them, so that would widen the loss to shards that lost
nothing. A commit that waits for all three replicas would prevent the case, but stop all transactions whenever one node is down.

The command [names such transactions](recovery-names-no-partial-transaction.md), up to a bound.

## A purged row returns

Stop one of three nodes, purge a row, and lose the other two (`RecoveryLimitTest.purgeThatEverySurvivorHasMissedStaysInEffect`).

The survivor's disk is the same with and without the purge. Only a purge that waits for every node would help, and an erasure must not wait for a dead one. If any shard is intact, the purge
[is repeated](recovery-restores-purged-rows.md).

## A purged value stays in votes

Stop one of five nodes, purge a row of a shard that stays intact, and lose two others (`MissedChangeRecoveryTest.promotedShardRedactsTheVotesForARowOfAnIntactShard`).

A promoted shard's log lines of other rows still have the value among their votes. Repeating the purge redacts nothing, because the row's own shard has erased what the values were. The survivor's disk is the same
whichever of the losing values was the purged one. Keeping hashes of them with the purged keys would tell, but would leave every purged value guessable in the catalog and in each backup. Redacting all values that no row has any more
would erase the votes of every corrected typo on that shard, for rows that nobody has purged. Neither was built.

## "No loss" is wrong

This is [an old copy](declare-lost-accepts-old-copy.md) that is the snapshot of a file system (`RecoveryLimitTest.snapshotWhoseLaterStartNoSurvivorHasSeenCountsAsAtRisk`).

Node 2 stops, and node 1 stops and is snapshotted. In one history nothing else happens until node 0 is lost. In the other, node 1 runs again, acknowledges writes with node 0, and is then reverted. Both survivors
have the same bits in both, with their inodes and times. A rule that reports the second must report the first, which is an ordinary loss of one disk after a power failure.
Telling them apart needs a counter outside the disks, such as a TPM's.

## Emptied founders serve an empty cluster

This is [the second cluster](empty-founders-form-second-cluster.md), until an added node calls (`RecoveryLimitTest.emptiedFoundersWaitForTheNodesThatTheirDirectoryLacks`).

The founders have empty disks and the cluster directory of their first start, and no other node runs. Their inputs are those of that first start, which must serve. A mark in the cluster directory
does not help, because the outdated copy predates it. A flag or a command that is needed for a first start would, but every documented installation starts without one, and a service unit would keep it.
