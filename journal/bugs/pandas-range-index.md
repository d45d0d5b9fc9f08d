# A named pandas index was left out without a notice

**Found by** the tester of the clients and files.

**Symptom.** A data frame indexed by consecutive ids had no id column.

**Cause.** pandas stores a range index only in its metadata.

**Fix.** A notice names the index and the option that stores it. The file has no such column for other Parquet readers
either, and inventing one would change the schema that `run` writes.

**Test.** `ParquetFileTest.givesNoticeOfANamedRangeIndex`.
