# Loading one Hive partition omitted its column

**Found by** the tester of the file connectors.

**Symptom.** After `load contacts feeds/region=west`, new rows had no region and a moved row kept `east`.

**Cause.** Only the directories below PATH were parsed.

**Fix.** The partition directories at and above PATH supply the columns that the table has. Taking all of them would
refuse `feeds/day=2026-01-31` for a table without `day`, so the others get a notice.

**Test.** `FeedProcessTest.takesAColumnOfTheTableFromTheLoadedPartition`.
