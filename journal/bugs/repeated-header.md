# A repeated CSV header became a row without a notice

**Found by** the tester of the file connectors. The tester of file loading found the failed attempt.

**Symptom.** The second header of two concatenated files was stored silently.

**Cause.** No row was compared with the header.

**Failed attempt.** Skipping such a row, unless it was quoted, omitted data that `06095eaa` loads. Its exports, and those of pandas and
DuckDB, write a row that equals the header with the same bytes as a concatenation. No reader can skip or refuse one and load the other.

**Fix.** The row is data, with a notice that also reaches the client from the nodes. It is skipped, with a notice, only if it repeats the
file's byte order mark, as in concatenated spreadsheet files. The writer quotes a cell that would look like that.

**Cost.** The header of an appended file without a byte order mark is stored, and the user must delete it.

**Test.** `InputFilesTest.readsARowThatEqualsTheHeader`, `FeedProcessTest.skipsARepeatedHeaderOnlyAfterAByteOrderMark`,
`CsvRoundTripTest.readsAWrittenRowThatEqualsTheByteOrderMarkAndTheHeader`.

**Superseded** by [one rule for ambiguous CSV](../design/ambiguous-csv.md), which skips the header.
