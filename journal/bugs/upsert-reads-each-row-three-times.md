# An upsert that read first lost writes, and saw half of a transaction

**Found by** independent tests of 0.3.0.

**Symptom.** Beside a client that deleted a counter, 945 of 4,025 increments were acknowledged as `INSERT 0 0`. An upsert of 20 rows with a `WHERE` changed 4, 9 or 13 of them. A subquery in `DO UPDATE` saw the statement's own earlier rows.

**Cause.** The statement read whether a row existed, read it again for its new cells, and a third time to tell a false `WHERE` from a deleted row. Each row had its own reads, after the changes of the earlier rows.

**Fix.** One read fetches all rows, in the statement's cut if it has one. The plans of the rows use only those, and the changes are added at the end. That also saves up to two round trips per row.

**Test.** `ReadConsistencyTest.upsertReadsAllOfItsRowsAtOnce` and `StatementOutcomeProcessTest.subqueryOfAnUpsertDoesNotSeeItsEarlierRows`.
