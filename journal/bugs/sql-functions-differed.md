# Six functions differed from PostgreSQL's

**Found by** independent tests of 0.3.0.

**Symptom.** Subtracting `1 day 2 hours` across a change of daylight saving time was an hour off. `percentile_disc(0.07)` of 100 rows was one row off, and the `variance` of numbers near 1e17 was 0. `to_char` printed the seconds twice for `SSSS`, `\W` matched accented letters, and `upper` changed the sharp s.

**Cause.** The engine subtracts an interval's fields in reverse order, rounds the rank differently, computes variances in doubles, and limits character classes to ASCII.

**Fix.** The templates apply PostgreSQL's order and rank. A variance of integers or numerics comes from exact sums of products of limbs. Classes are translated to Unicode's, and `SSSS` is refused.

**Cost.** `stddev` of a million numerics takes 1.9 to 2.0 s instead of 0.7 to 0.9 s.

**Test.** `SemanticsTest.queryHasTheResultOfPostgres` and `SemanticsTest.refusesWhatItWouldHaveToGuess`.
