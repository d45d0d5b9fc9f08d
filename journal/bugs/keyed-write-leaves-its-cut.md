# A write by key ignored the state of its subquery, its cells, and its split

**Found by** independent tests of 0.3.0.

**Symptom.** `DELETE ... WHERE id = '1' AND revision <> (SELECT ...)` deleted a row that never matched, in 45 of 1,643 statements. `SET n = (SELECT n::int + 1 ...)` lost 138 of 200 increments. `fdrepair.in_split` beside a list of keys had no effect.

**Cause.** The planner inlines an uncorrelated subquery, after which the statement looked like a write of constants by key. That path read the live rows, and took its conditions from the filter alone.

**Fix.** `TableWriter` reads in the statement's cut. A statement with a split, or with another scan of its own table, reads first, and the columns that any of those scans names are conditions of its changes.

**Test.** `ReadConsistencyTest.deleteByKeyReadsItsRowInTheCutOfItsSubquery`; `StatementOutcomeProcessTest.cellThatOnlyASubqueryNamesIsAConditionOfTheWrite` and `deleteByKeysKeepsToItsSplit`.
