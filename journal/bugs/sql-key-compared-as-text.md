# A key was compared as text under a negation, and with a subquery's values

**Found by** the tester of the clients.

**Symptom.** `DELETE FROM policies WHERE policy NOT IN (SELECT policy::int FROM claims)` deleted all policies with padded numbers. `id <> 17` selected `017`.

**Cause.** Every equality of a key with a constant became a lookup of one spelling, and a subquery's results are constants by then.

**Fix.** Only a literal or a parameter in `=`, `IN` or `= ANY`, under nothing but `AND` and `OR` of `WHERE` or `ON`, is a lookup, and never a timestamp or a boolean. Everything else compares by type.

**Cost.** A key that is compared with a timestamp or with a subquery's numbers takes a scan.

**Test.** `SemanticsTest.conditionSelectsTheSameCellsInEveryPlan` and `keyEqualityWithALiteralIsALookup`.
