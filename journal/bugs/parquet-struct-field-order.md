# Equal structs are violations if Parquet parts order their fields differently

**Found by** the tester of the connectors, on the real program.

**Symptom.** Two parts have `struct<city,zip>` and `struct<zip,city>`. A rule on that column rewrites 3 of 23 equal rows, and the output has JSON
strings. `06095eaa` does the same.

**Cause.** `ParquetField.readValue` emits the fields in each file's order, and `ParquetColumnTypes.holdsAllNestedTypes` matches leaves by index.

**Fix.** `NestedTypes` lists what determines a nested value's text: the kind at each path, a struct's field names in order, and the units of
durations. Files that disagree are refused, by name, also across nodes. This also covers a missing field, and `1` beside `"1"`. Nested types that
agree but have no common type are refused for Parquet output, instead of becoming JSON strings.

**Cost.** Parts whose struct gained a field no longer load together. Sorting the fields would have changed the text of stored cells.

**Test.** `ParquetFileTest.refusesNestedTypesThatGiveEqualValuesDifferentTexts`, `refusesANestedTypeThatDiffersOnAnotherNode` and
`refusesToMergeNestedTypesIntoJsonStrings`.
