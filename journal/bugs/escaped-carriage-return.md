# Under `--escape`, a CR was misread or miscounted

**Found by** the tester of the last file fixes, as two leads.

**Symptom.** A file with CR line ends was refused if a row started with an escaped LF. Errors named too high a line after
a cell that ends with an escaped CR, and in later splits after any escaped CRLF.

**Cause.** Every CR before an escaped LF was data. The translation put a quote between a CR and its LF, and the splitter
saw the escape character between them.

**Fix.** That CR is data if the file's first other line end is LF or CRLF; the reader probes for it first. `EscapedLines` subtracts
the lines that the translation adds, and the splitter skips the escape character. Deciding by the earlier lines failed twice,
because the first line has none: a CR file was refused if its second line started with an escaped LF, first with a header and
then under `--columns`.

**Test.** `InputFilesTest.readsAnEscapedLineFeedAfterACarriageReturnThatEndsALine`,
`readsAnEscapedLineFeedAfterACarriageReturnThatEndsTheHeader`, `readsACarriageReturnInTheFirstRowByTheLaterLineEnds` and
`countsAnEscapedCrLfAsOneLine`.
