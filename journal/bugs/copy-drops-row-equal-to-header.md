# COPY dropped a row that equals the header

**Found by** the tester of the clients and connectors.

**Symptom.** The export `"term",translation⏎term,translation` gave one row less, without a notice. So did a round trip through `COPY TO`.

**Cause.** `COPY FROM` used the mark of an export's header only for literal quotes, and `COPY TO` wrote no mark.

**Fix.** `COPY FROM` honours the mark, and reports the first header that it skips. `COPY TO` has sent its header before it sees such a row, and marking every header would differ from PostgreSQL's bytes. So it marks the row:
the last field gets quotes in CSV, and octal escapes in text. Quotes around the first field would have been the header of an appended export. `load` reads that mark too.

**Cost.** One comparison of lengths per row of `COPY TO`.

**Test.** `StatementsProcessTest.copyKeepsARowThatEqualsTheHeader`, `InputFilesTest.readsARowThatCopyHasMarkedAsNoHeader`.
