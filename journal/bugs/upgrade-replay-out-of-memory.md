# After an upgrade from 0.2.0, the replay of the log ended nodes at every start

**Found by** the tester of the operator's tools: 36,000 inserts of 65 short cells on nodes of 256 MiB, a clean stop, and the upgrade.

**Cause.** Release 0.2.0 compacted without log commands. Its log has up to 20,000 writes per shard, and the first compaction command
comes after all of them. Every replica held them in memtables, at about 100 bytes per cell.

**Fix.** Beyond a table's write backlog, or in an exhausted pool, a memtable keeps a row encoded, with stamps relative to the row's.
It is also written in batches and parsed row by row. No format changes. A local compaction during the replay was rejected,
because the replicas must agree on the layers that the next compaction command replaces. With the fix, 36,000 and 60,000 rows start on
256 MiB, in one run each.

**Cost.** Two comparisons per written row. An encoded row is decoded at each access until the compaction.

**Test.** `MemtableBacklogTest`.
