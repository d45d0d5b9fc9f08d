# Many wide tables ended nodes

**Found by** the tester of limits: 90 tables of 500 columns and 30 rows, on nodes of 128 MiB.

**Cause.** Every replica has objects for each column of each table and of its open segments, and nothing limited their number.

**Fix.** `CatalogLimits` refuses a new table above one column per 5 KiB of heap in all tables, or one per 32 KiB in that table, and
bounds the bytes of names and current rules. Existing tables are unaffected. The objects of open segments are still not charged.

**Test.** `SmallHeapProcessTest.tablesBeyondTheLimitsOfTheCatalogAreRefused`.
