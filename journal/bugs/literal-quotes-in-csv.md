# Two literal quotes can merge the rows between them

**Found by** the tester of file loading.

**Symptom.** The lines `1,"a`, `2,b` and `3,c"` loaded as one row, with a notice. So did the TSV lines `"a<TAB>1`, `b<TAB>2` and
`c"<TAB>"Heroes"`, which `06095eaa` refuses.

**Cause.** Such a file is valid with and without quoting. With commas, the quoted reading always won. With tabs, a row with quotes
around all values counted as proof of quoting, because exports marked ambiguous rows that way.

**Fix.** Only the header or another row can prove quoting. The writer quotes the first column name if a row is ambiguous.
Without proof, every TSV file that `06095eaa` refuses is refused. In the dialects that it never checked, the lines must also have
similar keys (`LineKeys`; `docs/files.md` has the thresholds). A suspect field in the header gets the notice too.

**Cost.** An output with an ambiguous row is copied once more, to change its header. A valid file of another writer or an earlier
release needs `--quote '"'` if a cell holds what looks like its rows and nothing else shows quoting.

**Failed attempts.** Refusing every field whose lines are rows, and refusing two lines that start with the same classes of characters,
both [refused addresses and exports](multiline-addresses-refused.md).

**Still open.** These merge with a notice, because an ordinary writer produces the same bytes for an address or a note:

- files of one column;
- with commas, semicolons or `--escape`, a few rows whose keys are below the thresholds;
- files that are valid only with quoting, such as those with an incomplete line among a few merged rows.

**Test.** `InputFilesTest.literalQuotesAroundRowsNeedTheQuoteOption` and `literalQuotesAroundManyRowsAndAnIrregularOneNeedTheQuoteOption`;
`FeedProcessTest.refusesLiteralQuotesAroundNumberedRows`. `literalQuotesInCsvMergeNoRows` and
`literalQuotesBeforeNullInEscapedTsvMergeNoRows` are expected failures.

**Superseded** by [one rule for ambiguous CSV](../design/ambiguous-csv.md).
