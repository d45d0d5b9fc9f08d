# An upsert read its source and its target in different states

**Found by** independent tests of the first fixes of [upserts](upsert-reads-each-row-three-times.md).

**Symptom.** `INSERT ... SELECT ... ON CONFLICT DO UPDATE ... WHERE` changed rows that never matched, in 33 of 126 statements. An upsert whose source
incremented the target's own cell stored 132 after 253 acknowledged increments.

**Cause.** The source has a planner of its own. With one scan it opened no cut, and the columns that it named were no condition of the write.

**Fix.** A statement with `ON CONFLICT` whose source reads a table takes one cut first. If the source names columns of the target, the rows are read first, and those cells must be unchanged.

**Cost.** Such a statement takes one more round of requests, and requires the target's version.

**Test.** `ReadConsistencyTest.upsertReadsItsSourceAndItsTargetInOneCut` and `StatementOutcomeProcessTest.cellThatTheSourceOfAnUpsertNamesIsAConditionOfTheWrite`.
