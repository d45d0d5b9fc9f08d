# Merging a derived table moved an aggregate to the outer query

**Found by** independent tests of 0.3.0.

**Symptom.** A correlated `sum` returned one row instead of one per outer row.

**Cause.** After the merge, its operand had only outer columns, so it belonged to the outer query.

**Fix.** A derived table whose outputs have outer columns is not merged.

**Test.** `SemanticsTest.queryHasTheResultOfPostgres`.
