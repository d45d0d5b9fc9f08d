# A recovery removed a committed column

**Found by** independent tests of 0.3.0.

**Symptom.** A controller member missed `ADD COLUMN`, and was promoted. 8 of 10 shards then failed on one log entry at every start, for all of their tables.
In a variant, the next added column showed the lost one's values. A promoted shard that had missed an indexed column stopped in the same way.

**Cause.** A shard took any marker with fewer columns for the successor of an aborted load, and removed the others. It did not know which were committed.
The retention named an indexed column that the survivor lacked, and the store asserted on it inside `apply`.

**Fix.** The marker of a load names the committed column count, which the shard stores. A marker that is based on an earlier version than the shard's
removes no committed column, and the catalog [adopts](../design/recovery-reconciliation.md) the longest list. The retention skips unknown columns, and a write
is decoded against the committed schema before it is applied, and rejected if that fails. Both also repair logs that 0.3.0 could not replay.

**Cost.** One more round of markers per RECOVER. A write is decoded as often as before, unless it has over 100,000 cells.

**Test.** `MissedChangeRecoveryTest.controllerAdoptsAColumnThatItHasMissed` and `shardThatHasMissedAnIndexedColumnContinues`; `RecoveryScenarioTest`.
