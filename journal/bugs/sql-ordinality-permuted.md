# `WITH ORDINALITY` numbered elements wrongly

**Found by** independent tests of 0.3.0.

**Symptom.** The first element of a lateral `unnest` had the number 1 in about half of the rows.

**Cause.** It was `row_number() OVER ()`, which has no order after the engine's decorrelation.

**Fix.** An array's positions are unnested beside its elements, and a series computes the number from the value.

**Test.** `SemanticsTest.queryHasTheResultOfPostgres`.
