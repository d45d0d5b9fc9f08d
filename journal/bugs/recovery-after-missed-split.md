# A survivor that had missed a split lost all rows of its shard

**Found by** independent tests of 0.3.0.

**Symptom.** A node stopped during a split, and two others were lost later. The promoted shards started empty, although nobody had written since that node stopped. If the controller
was promoted, it refused the whole table.

**Cause.** The new rows of shard `s` come from shard `s / k`, which deletes them at the commit. That needed only a majority of each shard, so the third replica could have neither state.
A promoted controller had the old shard count, and could not take the new one, because it had already aborted the split on the shards that were only prepared. Two merged changes also
disagreed: one kept a staged split, but the other had removed the table before that.

**Fix.** Each early round is logged as a provisional cut, and is repeated until every replica has it. A survivor continues with its final cut, or else with that one. A promoted controller forgets an
undecided split instead of aborting it, and adopts the greatest shard count of any shard before the RECOVER's marker. [The options](../design/recovery-reconciliation.md#splits).

**Cost.** A split no longer commits while a replica is down, full or far behind. It holds its table's lock for 30 s more, aborts, and starts again after the return or the rebuild. The writes pause no longer than before.
It needs cluster version 9.

**Test.** `MissedSplitRecoveryTest`. `PermanentLossTest.survivorThatHasMissedASplitKeepsAllRows` had accepted lost rows and a refused table, and now accepts neither.
