# Literal quotes merged rows of a comma or semicolon file without a message

**Found by** the tester of files and loads.

**Symptom.** The rows between a field that starts with a quote and one that ends with a quote became one cell.

**Cause.** Only files with tabs or bars were checked.

**Fix.** The file is refused if most lines of the field are complete rows that start like the first, and no other row of the
file needs quoting. Fields are alike if they have the same classes of characters; a space after a delimiter marks prose. The
writer quotes all values of such a row, so that an export loads. Another program's file whose only quoted cell holds such rows has
the same bytes, and needs `--quote '"'`.

A notice alone, the first attempt, still left the rows out. Refusing every field whose lines have the right field count would refuse
`1,"12 Main St<LF>Springfield, IL"`. That case and a file of one column keep the notice. The cost is one more scan of each row's
first field and quoted fields, which was not measured.

**Test.** `FeedProcessTest.literalQuotesInCsvMergeNoRows`; `InputFilesTest.literalQuotesAroundSimilarRowsNeedTheQuoteOption`,
`readsTextWhoseLinesHaveTheFieldCountOfARow`, `readsACellWithRowsIfAnotherSplitNeedsQuoting` and `readsAnExportOfACellWithCsvText`.
