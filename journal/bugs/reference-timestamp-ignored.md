# A reference with ordinary timestamps matched no Parquet row

**Found by** the tester of the file connectors.

**Symptom.** `check` found no violation with `2026-01-31 08:30:00` or `2026-01-31` in the reference.

**Cause.** The codecs parsed only the ISO 8601 form with a `T`.

**Fix.** `TimestampText` accepts the timestamps that `--if-newer` accepts. A date column takes a timestamp at midnight.
A column without a zone takes no offset other than 0, because no conversion would be right.

**Test.** `ParquetCodecTest.convertsAndWritesOtherTextOfAValue`.
