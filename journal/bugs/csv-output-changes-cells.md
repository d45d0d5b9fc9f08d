# CSV output changed cells

**Found by** the tester of the file connectors.

**Symptom.** `run --escape` wrote `\t` as `\\t`. `--quote none` wrote the empty string as NULL. An encoding with a byte
order mark wrote one per shard.

**Cause.** Reading maps `\t` and `\\t` to the same text. The check of unquoted cells exempted the empty string. Only
`UTF-16` was known to write a mark.

**Fix.** The second reading of `run` marks each escape character that escapes nothing (`BareEscapes`), and a rewritten
cell takes the spelling that its value has in the input. Decoding `\t` to a tab would have changed what loads store, and
`C:\temp` in files from Spark. A value that only a reference file has is written with doubled escapes. `CsvRowWriter`
names each cell that it cannot write. The encoder is asked whether it writes a mark.

**Test.** `FeedProcessTest.runKeepsEscapeSequencesAndNamesAFormula`, `CsvRoundTripTest`.
