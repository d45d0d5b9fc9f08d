# `now()` differed between the rows of an upsert

**Found by** independent tests of 0.3.0.

**Symptom.** `ON CONFLICT DO UPDATE SET synced_at = now()` stored another time in each row.

**Cause.** Each planner had its own start time, and each row its own planner.

**Fix.** The session has one time per statement.

**Test.** `PostgresComparisonProcessTest.upsertStoresOneTimeInAllRows`.
