# The engine read `12/11/26` as the year 12, and ignored `PM`

**Found by** independent tests of 0.3.0.

**Symptom.** `DELETE ... WHERE updated < date '2020-01-01'` deleted a row of 2026. `11:30:00 PM` became 11:30, `BST` was Bangladesh, and `PST` had daylight saving time.

**Cause.** Java parsed constants, but DuckDB's cast parsed cells. It takes any first field for the year, and any trailing word for a zone. Its intervals likewise ignore what follows a time of day.

**Fix.** The engine casts only the usual ISO spelling. Every other cell, and every element of an array, goes to the parser of constants. What that refuses is an error in a cast, and NULL in a comparison.

**Cost.** A cast of `2026/1/31`, which used to work, now needs `to_date`. [The design](../design/one-parser-per-type.md) has the measurements.

**Test.** `SemanticsTest.conditionSelectsTheSameCellsInEveryPlan`, `SemanticsTest.cellAndConstantHaveTheSameValue` and `SemanticsTest.refusesWhatItWouldHaveToGuess`.
