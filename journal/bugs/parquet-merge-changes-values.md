# Merging Parquet parts changed floats, and dropped types

**Found by** the tester of the file connectors.

**Symptom.** A FLOAT of 123456792 became the DOUBLE 123456790, and -0.0 became 0.0. A struct with a field of only NULLs
in one part became a string. An unknown logical type was dropped.

**Cause.** A float's shortest text was parsed as a double. Normalizing through `BigDecimal` loses the sign of zero.
Struct types were compared as a whole.

**Fix.** For one output file, `run` reads floats as the equal doubles, so the rules see what the output holds. Loads and
directory outputs keep the short text, because there the float 0.1 should equal the double 0.1; whole numbers are exact
everywhere. A struct takes the type that its untyped fields fit. Thrift discards the bytes of an unknown annotation, so
Parquet output of such a file is refused.

**Test.** `FeedProcessTest.runMergesFloatsAndDoublesExactly`;
`ParquetFileTest.structFieldWithOnlyNullsTakesTheTypeOfTheOtherParts` and `refusesToDropAnUnknownLogicalType`.
