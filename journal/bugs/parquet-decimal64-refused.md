# A Parquet file with an Arrow `decimal32` or `decimal64` column is refused

**Found by** the tester of the connectors, on the real program.

**Symptom.** `run` with a rewrite in a categorical column, and some loads of pandas parts, fail with "the metadata ARROW:schema cannot be read".
A plain load of one file works. This is a regression: `run` of `06095eaa` accepts the file.

**Cause.** `ArrowSchemas.parseFields` uses Arrow's Java library, which accepts only decimals of 128 and 256 bits.

**Fix.** `ArrowFields` decodes the fields from the flatbuffer. Arrow 19.0.0 has the same check as 18.3.0, so an upgrade would not help.

**Test.** `ParquetFileTest.parsesAnArrowSchemaWithNarrowDecimals`.
