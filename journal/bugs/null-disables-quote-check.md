# Literal quotes before an empty field merged the rows of a TSV file

**Found by** a review of the file fixes. `06095eaa` refuses the file.

**Symptom.** The lines `"a<TAB>1`, `b<TAB>2` and `c"<TAB>` were loaded as one row, with a notice.

**Cause.** A row without an unquoted value counted as proof of quoting, even if the suspect field was its only value.

**Fix.** The quotes of the suspect row [prove nothing](literal-quotes-in-csv.md). Demanding a second quoted field failed, because
that can be a literal `"Heroes"`.

**Test.** `InputFilesTest.literalQuotesBeforeAnEmptyTsvFieldNeedTheQuoteOption` and `readsAnEscapedTsvExportOfAMultilineKeyBesideNull`.
