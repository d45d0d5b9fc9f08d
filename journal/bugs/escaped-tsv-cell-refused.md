# Under `--escape`, a TSV file with a multi-line cell was refused

**Found by** the tester of file loading.

**Symptom.** The lines `1<TAB>"a` and `b<TAB>c"` needed `--quote '"'`. `06095eaa` loads them.

**Cause.** The [check for literal quotes under `--escape`](escape-disables-quote-check.md) looked only at field counts.

**Fix.** The lines must also have [similar keys](literal-quotes-in-csv.md).

**Cost.** Literal quotes in two adjacent rows whose compared keys have no digit merge them, with a notice. A cell whose lines have
similar keys still needs the option, because a MySQL dump with the same bytes would lose rows.

**Test.** `InputFilesTest.readsAQuotedMultilineCellOfAnEscapedTsvFile`.
