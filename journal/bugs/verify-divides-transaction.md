# `verify` and `check` reported violations that never existed

**Found by** independent tests of 0.3.0.

**Symptom.** While one `UPDATE` changed all rows of a customer, 7 to 10 of 12 runs reported a violation.

**Cause.** `Inspection` pinned a version, and each worker opened its shards' live rows at a time of its own. Reading the code showed the same gap between a table and its reference tables.

**Fix.** `InspectionCut` opens one cut of the table and its reference tables, and the workers read it through `ViewReader`, like any scan. If a new leader lacks the cut, the job starts another attempt.

**Cost.** One or more rounds of requests to all shards before the job.

**Test.** `ReadConsistencyTest.verifyHasAllOrNothingOfATransactionThatAlsoWritesAReferenceTable`.
