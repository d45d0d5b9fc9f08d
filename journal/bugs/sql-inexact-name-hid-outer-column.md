# A name in another letter case hid an exact one

**Found by** independent tests of 0.3.0.

**Symptom.** In `EXISTS (SELECT 1 FROM opt_outs o WHERE o.email = "Email")`, the quoted name bound to `o.email`, so a `DELETE` removed every row. `ORDER BY` and `GROUP BY` had the same mistake between inputs and outputs.

**Cause.** Each scope tried the inexact match before its parent tried the exact one.

**Fix.** The subquery's name is refused as ambiguous. Preferring the outer column, as PostgreSQL does, was the first plan. But then `WHERE email IN (SELECT email FROM opt_outs)`, with an inner `"Email"`, would have changed from right to true for every row. `ORDER BY` and `GROUP BY` prefer the exact name.

**Test.** `SemanticsTest.refusesWhatItWouldHaveToGuess` and `SemanticsTest.queryHasTheResultOfPostgres`.
