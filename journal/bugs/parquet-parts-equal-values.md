# Equal values in two Parquet parts had different texts

**Found by** the tester of the clients and files.

**Symptom.** `run` rewrote a nested duration of 5 s to 5 ms. INT96 beside a UTC timestamp, and a list of integers beside
one of doubles, gave false rewrites and string columns.

**Cause.** Types were unified only for top-level numbers.

**Fix.** `ParquetColumnTypes` unifies each primitive field of a nested column, and the output takes the part's type that
holds all others. INT96 is in UTC if another part is. Nested durations in different units are refused when the input is
opened; converting them would need a rewritten Arrow schema for every nesting.

**Test.** `ParquetFileTest.unifiesTheTypesOfParts`, `int96HasTheTextAndTypeOfAnotherPartsUtcTimestamps` and
`refusesNestedDurationsInDifferentUnits`.
