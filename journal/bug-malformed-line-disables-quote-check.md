# One malformed line disables the check for literal quotes

**Found by** the tester of files and loads.

**Symptom.** A TSV file with two literal quotes loaded 110 of 1,000 rows, because a cell between them had a CR and an
escaped LF.

**Cause.** The CR ended a line, and the check required every merged line to be a complete row.

**Fix.** Under `--escape`, a CR before an escaped LF is data. The check tolerates one malformed line per 8 complete,
unindented rows; a simple majority would refuse cells with source code.

**Test.** `InputFilesTest`: `readsCarriageReturnBeforeEscapedLineFeedAsData`,
`literalQuotesAroundEscapedCrLfNeedTheQuoteOption` and `literalQuotesAroundOneMalformedRowNeedTheQuoteOption`.
