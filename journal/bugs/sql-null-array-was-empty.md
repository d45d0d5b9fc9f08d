# A NULL array counted as empty

**Found by** independent tests of 0.3.0.

**Symptom.** `DELETE ... WHERE NOT ('active' = ANY (string_to_array(tags, ',')))` also deleted the rows without tags. A comparison with PostgreSQL then showed that the concatenation of two NULL arrays was empty too.

**Cause.** The engine unnests a NULL list into no rows.

**Fix.** `ANY` and `ALL` treat a NULL array as one NULL element, and `||` tests both operands.

**Test.** `SemanticsTest.conditionSelectsTheSameCellsInEveryPlan` and `SemanticsTest.queryHasTheResultOfPostgres`.
