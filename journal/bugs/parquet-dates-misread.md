# Parquet dates were stored as other dates

**Found by** the tester of clients. Spark's `0001-01-01` in the rebase mode `LEGACY` became `0000-12-30`, and DuckDB's `infinity` became `+5881580-07-11`, which sorts before every real date.

**Cause.** The codec converted day and microsecond counts without a look at the footer or at the extreme values.

**Fix.** The greatest integer and its negation are `infinity` and `-infinity`, in both directions. Nanoseconds are the exception: their greatest count is pandas' `Timestamp.max`, a real date in 2262.

A file in the legacy calendar is refused at its first affected value. Converting was rejected: for timestamps it needs the zone rules of the writer's JVM, for which Spark ships a table of its own, and
`run` would need the inverse.

**Test.** `ParquetFileTest.infiniteValueIsReadAndWrittenAsDuckDbDoes` and `earlyDateInSparksLegacyCalendarIsRefused`.
