# `run` replaces a Parquet part's time zone with UTC

**Found by** the tester of the connectors, on the real program.

**Symptom.** The parts of a directory have one zone and the units `us` and `ns`, and the column has a rewrite. The coarser part becomes
`timestamp[ns, tz=UTC]`, so its local dates change, but not its instants. A single output file keeps the zone. `06095eaa` does the same.

**Cause.** `ParquetRewrite.findArrowField` finds no source field of the common type, and `ArrowSchemas.convertCommonType` always uses UTC.

**Fix.** The output takes its zones from its sources, whatever their units. Sources with different zones are refused for one output file.

**Test.** `ParquetFileTest.rewrittenPartWithACoarserUnitKeepsItsTimeZone` and `refusesToMergeTimeZones`.
