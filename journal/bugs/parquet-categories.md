# `run` reordered categories, and merged parts with conflicting Arrow types

**Found by** the tester of the file connectors.

**Symptom.** One rewrite turned `low < medium < high < top` into `high < low < medium`. Merged parts with 8-bit and
16-bit indexes were unreadable, and Polars enums read back as NULL.

**Cause.** Arrow takes the categories from each dictionary page, which was rebuilt in order of first occurrence. The
merged schema was the first part's.

**Fix.** `Categories` starts each new dictionary with the input's, and refuses a new value in an ordered column.
`ParquetWriter` does not accept encoders, so `CategoricalRowWriter` uses the layer below it. Dropping the ordered flag
would have lost the type. A merge takes the widest index, and refuses parts that differ in enum values, extension types
or list sizes. Ordered categories inside a nested column are refused if that column is encoded again.

**Test.** `ParquetFileTest.rewriteKeepsTheOrderOfCategoriesAndRefusesANewOne`, `newCategoryWidensAFullIndex`,
`mergedCategoriesTakeTheWidestIndex` and `refusesToMergePartsWhoseArrowTypesConflict`.
