# `WITH RECURSIVE` rounded a union's second branch

**Found by** independent tests of 0.3.0.

**Symptom.** `SELECT 1 UNION ALL SELECT 2.5` yielded 3, and a premium that grew by 4% stayed 10.

**Cause.** Every union under that keyword was cast to the types of its first branch.

**Fix.** A query that does not name itself is ordinary. One that does gets 42804 unless the conversion is implicit.

**Test.** `SemanticsTest.queryHasTheResultOfPostgres` and `SemanticsTest.refusesWhatItWouldHaveToGuess`.
