# Many wide tables ended nodes

**Found by** the tester of limits: 90 tables of 500 columns and 30 rows, on nodes of 128 MiB.

**Cause.** Every replica has objects for each column of each table and of its open segments, and nothing limited their number.

**Fix.** `CatalogLimits` refuses a new table above one column per 5 KiB of heap in all tables, or one per 32 KiB in that table, and
bounds the bytes of names and current rules. Existing tables are unaffected.

The limit alone was too weak. With the 49 such tables that it allows, a node held 81 MB, and 123 MB once it led four shards after a
failover. A segment of under 4,096 rows therefore refers to its open columns weakly. The node then held 50 and 62 MB.
What remains of an open segment is not charged.

**Tests.** `SmallHeapProcessTest.tablesBeyondTheLimitsOfTheCatalogAreRefused` and `SegmentBuilderTest.smallSegmentKeepsAColumnOnlyWhileItIsUsed`.
