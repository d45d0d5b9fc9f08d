# After a recovery, a global index missed rows

**Found by** a tester of the operator's tools, on 0.3.0.

**Symptom.** Lookups missed 17 of the 135 rows that were back at an earlier value, and went on missing them.

**Cause.** The parts on intact shards outlived the recovery, which looked to them like a commit without values.

**Fix.** The marker of a RECOVER reopens the store on every shard, which ends its parts and its commit history, as a split does.

**Cost.** The indexes are built again. A promoted shard refuses clients until that marker, but a lookup that asks only intact shards can still miss such a row for that second.

**Test.** `MissedChangeRecoveryTest.globalIndexFindsTheValuesThatHaveComeBack`.
