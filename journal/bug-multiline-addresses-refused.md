# Valid files with two-line addresses were refused

**Found by** the tester of the file fixes.

**Symptom.** `Al,"12 Main St, Apt 4<LF>Springfield, IL 62701",555` needed `--quote`, also in an export of `06095eaa`. So did an
escaped TSV export of a multi-line key beside NULL.

**Cause.** The check for literal quotes took lines that start with the same classes of characters for rows.

**Fix.** The comparison of lines is removed, since an export can hold any text. A file with commas or semicolons is never refused
for such a field. Another file is refused only if every line is a row with at least the fields of the record. The cost is that
[literal quotes can merge rows](bug-literal-quotes-in-csv.md), with a notice.

One export of `06095eaa` needs `--quote '"'`, although that release loads it: tabs or bars under `--escape`, with a cell whose lines
are all complete rows beside an unquoted value. A MySQL dump with two literal quotes has the same bytes, and would lose rows.

**Test.** `InputFilesTest.readsAMultilineCsvCellWhoseLinesAreCompleteRows`, `readsATsvCellWithOneIncompleteRow`,
`readsATsvCellWithATabBeforeAnEmptyColumn` and `readsAnEscapedTsvExportOfAMultilineKeyBesideNull`.
