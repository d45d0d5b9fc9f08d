# A line with millions of fields ended a node

**Found by** the tester of clients, on heaps of 256 MiB: `load --on-nodes` of a feed without line ends, and concurrent `COPY FROM` statements with 3 million tabs each.

**Cause.** Both parsers built every cell of a record before they counted them, at about 40 bytes per delimiter. With `--escape`, an unquoted field had no bound either.

**Fix.** A file fails at 100,000 surplus fields or 32 million characters in one record, and `COPY` at 1,000 surplus fields. Treating such a record as one bad row was rejected: `--max-bad-rows` would
then skip a whole feed as one row, and the rejects file could not hold it.

**Test.** `CsvFileTest.recordWithoutLineEndsIsRefusedBeforeItIsReadWhole` and `CopyRecordsTest`.
