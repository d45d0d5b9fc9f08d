# A TSV file with a list in a quoted cell was refused

**Found by** the tester of the last file fixes.

**Symptom.** A two-column file with a note of nine lines such as `1.<TAB>step` needed `--quote`. So did the TSV export
of a cell that holds TSV text.

**Cause.** The check for literal quotes tolerated one malformed line per eight.

**Fix.** A field with a line of text that is no row is one cell, with a notice.
The writer [quotes a column name](literal-quotes-in-csv.md) if a row could be ambiguous.

**Test.** `FeedProcessTest.loadsAQuotedTsvCellThatContainsAList`; `InputFilesTest.readsAnExportOfACellWithTsvText`.
