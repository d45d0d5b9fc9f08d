# `run` wrote values that overflow their Parquet column, or rounded them

**Found by** the tester of the file connectors.

**Symptom.** A reference value of 300 in an INT8 column read back as 44. Floats and times were rounded, and `1234` in a
binary column became one byte.

**Cause.** `ParquetCodec` checked only the physical type, and assumed text that it had produced itself.

**Fix.** Every parser checks the annotation's bit width, precision, unit and length. A float must have every digit of
the text, so both `0.1` and `0.10000000149` fit. Text without `\x` in an unannotated binary column is its UTF-8 bytes.
`run` stages the rows before it writes the log and the report, so a refusal replaces neither.

**Test.** `ParquetCodecTest.refusesAValueThatTheTypeCannotHold`, `FeedProcessTest.runReplacesNoOutputIfACellDoesNotFit`.
