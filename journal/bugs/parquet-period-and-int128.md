# Periods of pandas loaded as numbers, and 128-bit integers of Polars as bytes

**Found by** the tester of the clients and connectors.

**Symptom.** The month `2026-01` was stored as `672`, and the integer 1 as `\x01000000000000000000000000000000`, without a notice.

**Cause.** Both writers store a plain Parquet type, and put its meaning only into the footer's Arrow schema, which the reader used only for durations.

**Fix.** `ArrowConversion` converts such a column's text when it is read, and back when `run` writes it. A refusal would have been simpler, but would have stopped `run` on files in which no rule concerns
the column. The texts were compared with those of pandas 3.0.6, and the byte order with files of Polars 1.44.2. The first fix left the values inside a list or a struct as they were; `NestedConversion` now converts those in the JSON.

**Cost.** A table that an earlier release has loaded has the former text.

**Test.** `ParquetFileTest.pandasPeriodIsReadAndWrittenAsItsText` and `polarsInt128*`.
