# An uncorrelated subquery in `DO UPDATE` ran once per row

**Found by** independent tests of the fixes of upserts. 0.3.0 has it too.

**Symptom.** `INSERT INTO jobs VALUES (1), (2) ON CONFLICT (id) DO UPDATE SET state = (SELECT random())` stored two values if both rows existed. PostgreSQL stores one.

**Cause.** `InsertStatement` creates a planner for each row, with that row's cells as the constants of `excluded`.

**Fix.** Those planners share the values of their uncorrelated subqueries in `SubqueryResults`. A subquery that names `excluded` counts as correlated.
One that only the engine evaluates, such as `ARRAY(SELECT ...)`, cannot be shared, and is refused if it calls `random()`.

**Test.** `StatementOutcomeProcessTest.uncorrelatedSubqueryOfAnUpsertRunsOnce`.
