# An insert with a repeated key conflicted with itself

**Found by** independent tests of the fix for [skipped changes](skipped-change-straddles-load.md), which had caused it. No release had it.

**Symptom.** After a load, `INSERT ... VALUES (7, 'a'), (7, 'b') ON CONFLICT DO NOTHING RETURNING id` ran for 30 s and failed with 40001.

**Cause.** The second row was recorded as skipped before the first was in the pending writes. At the commit, its row seemed to be absent.

**Fix.** A row that the statement itself inserts is not recorded, because the insert's condition covers it.

**Test.** `StatementOutcomeProcessTest.repeatedKeyOfAnInsertIsNoConflictAfterALoad`.
