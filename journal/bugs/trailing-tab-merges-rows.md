# A trailing tab in a TSV header disabled the quote check

**Found by** the tester of the clients and files.

**Symptom.** 200 of 1,000 rows were loaded.

**Cause.** The check expected exactly the header's field count on each line, although rows may omit unnamed last columns
or be blank.

**Fix.** `UnquotedLines` accepts the same field counts and blank rows as the reader.

**Test.** `InputFilesTest.literalQuotesAroundShortOrBlankRowsNeedTheQuoteOption`.
