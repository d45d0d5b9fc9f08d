# A `WITH` query, or the subject of `CASE`, was evaluated several times

**Found by** independent tests of 0.3.0.

**Symptom.** A random sample of 100 rows that was joined with itself had 2. `CASE floor(random() * 3) WHEN ...` matched no branch for 30% of the rows. `IN` and `nullif` did likewise.

**Cause.** Each reference, and each comparison, was a copy.

**Fix.** The engine materializes a `WITH` query with `random()`, and a shared one that can depend on the order of rows. Others stay copies, which the shards can evaluate. A subject with `random()` becomes a lambda's argument. Materializing only shared queries was not enough: a single reference in a correlated subquery ran once per row.

**Cost.** A materialized query's values are not sent to the shards as a filter.

**Test.** `SemanticsTest.queryHasTheResultOfPostgres`.
