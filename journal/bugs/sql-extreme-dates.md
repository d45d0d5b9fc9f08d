# Dates at the ends of the range were stored wrongly, or could not be sent

**Found by** independent tests of 0.3.0.

**Symptom.** asyncpg's `date.max` was stored as `+5881610-07-11`. A binary result of `infinity`, `20266-01-31` or a date BC failed in the middle of a message. In Asia/Kolkata, the year 1900 came back 10 s late. The comparison with PostgreSQL also showed wrong years, differences and ages of such dates.

**Cause.** The binary format had no infinities, the text format only four digits, and the engine prints no seconds of an offset. Its functions have a year 0, and compute with an infinity as with a number.

**Fix.** Both formats have infinities, long years and BC. Java prints the instants before 1973. `DateRanges` refuses the operands for which a function would differ.

**Test.** `ParametersTest.extremeDatesHaveBothFormats`, `SemanticsTest.cellAndConstantHaveTheSameValue` and `SemanticsTest.refusesWhatItWouldHaveToGuess`.
