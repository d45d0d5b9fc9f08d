# After a recovery, tables that the catalog lacked accepted writes

**Found by** a tester of the operator's tools, on 0.3.0.

**Symptom.** 120 of 200 inserts through old connections were acknowledged and lost, after the controller had missed a creation or a shard a drop. After a missed drop, the table never recovered, and backups waited for it.

**Cause.** Only the catalog's tables were recovered, and a shard refused the RECOVER of a table that it had dropped.

**Fix.** The catalog and the shards are [reconciled](../design/recovery-reconciliation.md) before the command returns. The first command of a
promoted shard makes it refuse clients until the table's next marker, so it acknowledges no write that the recovery then discards. A shard reports an empty log for a pass that it has missed. A backup fails after waiting 2 minutes for a table that does not recover.

**Cost.** Two requests per shard after a promotion, and a promoted shard serves about a second later.

**Test.** `MissedChangeRecoveryTest.controllerAdoptsARecreatedTableThatItHasMissed`, `controllerCompletesADropThatItHasMissed` and `shardThatHasMissedADropAcceptsNoWrite`.
