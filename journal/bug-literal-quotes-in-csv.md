# Two literal quotes can merge the rows between them (open)

**Found by** the tester of files and loads.

**Symptom.** The lines `1,"a`, `2,b` and `3,c"` load as one row, with a notice that names the line and `--quote none`. This holds for
every file with commas or semicolons, also of one column. With tabs or bars, it holds if

- one of the merged lines is no complete row,
- another row needs its quotes around a delimiter or a line break, or
- all values of the merged row have quotes: at least two or, under `--escape`, one beside NULLs.

**Cause.** Each such file is valid with quoting, and has the bytes that an ordinary writer or an export produces for a multi-line cell.
No reader can refuse one and load the other, so the valid reading wins.

**Failed attempt.** Refusing fields whose lines start with the same classes of characters
[refused addresses and exports](bug-multiline-addresses-refused.md).

**Test.** `FeedProcessTest.literalQuotesInCsvMergeNoRows` and `literalQuotesBeforeNullInEscapedTsvMergeNoRows` are expected failures.
`loadsLiteralQuotesWithQuoteNone` shows the workaround.
