# With `--escape`, two literal quotes merged the rows between them

**Found by** the tester of the file connectors.

**Symptom.** 110 of 1,000 rows of a MySQL dump were loaded, without a notice.

**Cause.** The check for a quoted field that spans complete rows was off for a dialect with an escape character.

**Fix.** `CsvEscapeReader` runs the check on the untranslated text. Enabling the check of the parser would not do: after
the translation, an escaped tab or line break in any of the merged rows hides the merge, and an unquoted field with such
escapes looks like one.

**Test.** `InputFilesTest.literalQuotesInAnEscapedTsvFileNeedTheQuoteOption`.
