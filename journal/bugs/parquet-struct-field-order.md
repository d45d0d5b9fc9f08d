# Equal structs are violations if Parquet parts order their fields differently (open)

**Found by** the tester of the connectors, on the real program.

**Symptom.** Two parts have `struct<city,zip>` and `struct<zip,city>`. A rule on that column rewrites 3 of 23 equal rows, and the output has JSON
strings. `06095eaa` does the same.

**Cause.** `ParquetField.readValue` emits the fields in each file's order, and `ParquetColumnTypes.holdsAllNestedTypes` matches leaves by index.

**Fix.** None was attempted.

**Test.** `ParquetFileTest.equalStructsWithAnotherFieldOrderHaveOneText` is expected to fail.
