# A scan of a very wide table ended its node

**Found by** the tester of limits: 12,000 columns, 600 rows and `SELECT count(*)` on 128 MiB.

**Cause.** Each `ColumnBuilder` had a buffer of 4 KiB, and could keep 16 KiB while idle, so one empty segment builder took 50 MB.

**Fix.** Above 128 columns, the builders share the buffers of 128. [The catalog's limits](many-tables.md) bound the width of new tables.

**Test.** `SegmentBuilderTest.emptyBuilderOfAWideTableIsSmall`.
