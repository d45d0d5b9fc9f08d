# Under `--escape`, a CR was misread or miscounted

**Found by** the tester of the last file fixes, as two leads.

**Symptom.** A file with CR line ends was refused if a row started with an escaped LF. Errors named too high a line after
a cell that ends with an escaped CR, and in later splits after any escaped CRLF.

**Cause.** Every CR before an escaped LF was data. The translation put a quote between a CR and its LF, and the splitter
saw the escape character between them.

**Fix.** That CR is data unless the earlier lines end with a CR alone. `EscapedLines` subtracts the lines that the
translation adds, and the splitter skips the escape character. In a header, which has no earlier line, the CR ends
the line: reading it as data refused a file whose first row starts with an escaped LF. Under `--columns`, it is data
in the first row.

**Test.** `InputFilesTest.readsAnEscapedLineFeedAfterACarriageReturnThatEndsALine`,
`readsAnEscapedLineFeedAfterACarriageReturnThatEndsTheHeader` and `countsAnEscapedCrLfAsOneLine`.
