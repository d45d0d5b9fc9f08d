# A repeated CSV header became a row

**Found by** the tester of the file connectors.

**Symptom.** The second header of two concatenated files was stored.

**Cause.** No row was compared with the header.

**Fix.** Such a row is skipped, with a notice that also reaches the client from the nodes. A table can hold a row that
equals its header, so the writer quotes all of its cells, and the reader takes that as data. In a single column, the
value stays a row and gets a notice.

**Test.** `FeedProcessTest.skipsTheHeadersOfConcatenatedFilesWithANotice`,
`CsvRoundTripTest.readsTheNamesAndRowsThatWereWritten`.
