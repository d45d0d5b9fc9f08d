# Valid files with two-line addresses were refused

**Found by** the tester of the file fixes.

**Symptom.** `Al,"12 Main St, Apt 4<LF>Springfield, IL 62701",555` needed `--quote`, also in an export of `06095eaa`. So did an
escaped TSV export of a multi-line key beside NULL.

**Cause.** The check for literal quotes took lines that start with the same classes of characters for rows.

**Fix.** Two lines of a file with commas or semicolons count as rows only if their keys are consecutive numbers, or if the file is wide.
Removing the comparison altogether let [literal quotes merge any number of rows](literal-quotes-in-csv.md).

**Test.** `InputFilesTest.readsAMultilineCsvCellWhoseLinesAreCompleteRows`, `readsATsvCellWithOneIncompleteRow`,
`readsATsvCellWithATabBeforeAnEmptyColumn` and `readsAnEscapedTsvExportOfAMultilineKeyBesideNull`.
