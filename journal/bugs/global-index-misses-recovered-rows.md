# After a recovery, a global index missed rows

**Found by** a tester of the operator's tools, on 0.3.0.

**Symptom.** Lookups missed 17 of the 135 rows that were back at an earlier value, and went on missing them.

**Cause.** The parts on intact shards outlived the recovery, which looked to them like a commit without values.

**Fix.** The marker of a RECOVER reopens the store on every shard, which ends its parts and its commit history, as a split does.

**Cost.** The indexes are built again. A promoted shard refuses clients until the RECOVER prepares, when every shard has the marker. A first version served them after its own marker, so
a client could read a row that had come back, and then miss it in a lookup that asked only an intact shard.
That change at first left a shard refusing for ever, if it had the table only from an aborted split, which no RECOVER follows. Seed 300,538 of `RecoveryScenario` found it, and the next split's marker now ends the refusal.

**Test.** `MissedChangeRecoveryTest.globalIndexFindsTheValuesThatHaveComeBack`.
