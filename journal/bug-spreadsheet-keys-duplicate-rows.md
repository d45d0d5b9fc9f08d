# A feed that a spreadsheet had saved duplicated every row

**Found by** loading about 70 variations of one file into its own table.

**Symptom.** The key `2024-01-10` was inserted again as `10/01/2024`, `10 Jan 2024` or `45301`, without a message.

**Cause.** The key check knew only ISO 8601 dates, and numbers without separators.

**Fix.** The value of such a date is ambiguous, so a load is refused if a whole key column changes from or to ISO 8601.
`1,001` is a spelling of `1001`, and `1/2/2024` of `01/02/2024`. A change between two other date formats, or in only
some rows, is not detected.

**Test.** `KeySpellingTest.refusesAnotherSpelling`, `KeyNotationTest`.
`FeedProcessTest.storedKeyInAnotherLocalDateFormatIsNotDuplicated` is an expected failure.
