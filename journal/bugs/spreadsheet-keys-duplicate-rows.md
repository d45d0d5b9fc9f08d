# A feed that a spreadsheet had saved duplicated every row

**Found by** loading about 70 variations of one file into its own table.

**Symptom.** The key `2024-01-10` was inserted again as `10/01/2024`, `10 Jan 2024` or `45301`, without a message.

**Cause.** The key check knew only ISO 8601 dates, and numbers without separators.

**Fix.** The value of such a date is ambiguous, so a load is refused if a whole key column changes from or to ISO 8601.
`1,001` is a spelling of `1001`, and `1/2/2024` of `01/02/2024`.

That missed a change between two other formats, or in only some rows. `KeyDate` lists the dates that a cell can denote,
and the index hashes what they share: the year without its century, the day and the month in either order, and the time.
Two cells of one format are read in one order, so `1/2/2026` never matches `2/1/2026`. A match that depends on a guess
is a notice if the column's field order or its codes contradict the guess. Refusing every
possible match was rejected: a table with both formats could not take a new day. [More formats](rare-date-formats.md) followed.

**Test.** `KeySpellingTest.refusesAnotherSpelling`, `KeyNotationTest`.
`FeedProcessTest.storedKeyInAnotherLocalDateFormatIsNotDuplicated`.
