# One malformed line disables the check for literal quotes

**Found by** the tester of files and loads.

**Symptom.** A TSV file with two literal quotes loaded 110 of 1,000 rows, because a cell between them had a CR and an
escaped LF.

**Cause.** The CR ended a line, and the check required every merged line to be a complete row.

**Fix.** Under `--escape`, a CR before an escaped LF is data. A field with more than one malformed line per 20 similar rows is
[one cell, with a notice](literal-quotes-in-csv.md). Tolerating any one line per 8 rows [refused valid files](tsv-list-cell-refused.md).

**Test.** `InputFilesTest`: `readsCarriageReturnBeforeEscapedLineFeedAsData`,
`literalQuotesAroundEscapedCrLfNeedTheQuoteOption` and `readsATsvCellWithOneIncompleteRow`.
