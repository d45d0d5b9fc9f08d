# `run` writes a fraction into a `timestamp[s]` column

**Found by** the tester of the connectors, on the real program.

**Symptom.** One part is `timestamp[s]` and another `timestamp[ms]`, and a rewrite copies a fraction into the first. Polars drops the fraction;
pyarrow, pandas and DuckDB read it. `06095eaa` does the same.

**Cause.** Both parts are MILLIS in Parquet, so `ParquetRewrite.toEncodedField` keeps the part's own Arrow unit.

**Fix.** An encoded or merged column declares the unit that Parquet stores, also inside a nested type. That covers a fraction from a
reference file too, which taking the finest unit among the parts would not.

**Test.** `ParquetFileTest.rewrittenPartInSecondsTakesTheFinerUnit`.
