# An uncorrelated subquery in `DO UPDATE` runs once per row (open)

**Found by** independent tests of the fixes of upserts. 0.3.0 has it too.

**Symptom.** `INSERT INTO jobs VALUES (1), (2) ON CONFLICT (id) DO UPDATE SET state = (SELECT random())` stores two values if both rows exist. PostgreSQL stores one.
Only a volatile subquery differs, because all runs read one cut.

**Cause.** `InsertStatement` creates a planner for each row, with that row's cells as the constants of `excluded`.

**Remedy, not yet tried.** Keep the values of the subqueries that do not name `excluded` for the whole statement.

**Test.** `StatementOutcomeProcessTest.uncorrelatedSubqueryOfAnUpsertRunsOnce` is expected to fail.
