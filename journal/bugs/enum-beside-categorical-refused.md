# A Polars enum could not be merged with its pandas copy

**Found by** the tester who checked the fixes of loads and files.

**Symptom.** `run` to one file said that the parts differ in their Arrow type.

**Cause.** pandas drops the metadata that lists the enum's values.

**Fix.** The merged column is an ordered categorical. Keeping the enum would make Polars read the other part's new
values as NULL.

**Test.** `ParquetFileTest.mergesAPolarsEnumWithACategoricalAsACategorical`.
