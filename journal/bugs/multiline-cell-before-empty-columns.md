# A TSV cell of two lines is refused before empty columns

**Found by** the tester of files and loads.

**Symptom.** A valid spreadsheet export was refused with a request for `--quote`.

**Cause.** The end of the cell and the trailing tabs counted as a complete row.

**Fix.** With several columns, the quoted text must have a delimiter to count as merged rows.

**Test.** `InputFilesTest.readsMultilineCellsBeforeEmptyColumns`.
