# Literal quotes before an empty field merged the rows of a TSV file

**Found by** a review of the file fixes. `06095eaa` refuses the file.

**Symptom.** The lines `"a<TAB>1`, `b<TAB>2` and `c"<TAB>` were loaded as one row, with a notice.

**Cause.** A row without an unquoted value counted as proof of quoting, even if the suspect field was its only value.

**Fix.** The proof needs a second quoted field, or another row that needs quoting. The export of a key that holds TSV rows, with
NULL in all other columns, has the same bytes. If no other row is quoted, loading it needs `--quote '"'`, as with `06095eaa`.
Under `--escape`, `06095eaa` loads that export, and demanding a second field refused it. There, one quoted field suffices, and
[literal quotes get a notice](bug-literal-quotes-in-csv.md).

**Test.** `InputFilesTest.literalQuotesBeforeAnEmptyTsvFieldNeedTheQuoteOption` and `readsAnEscapedTsvExportOfAMultilineKeyBesideNull`.
