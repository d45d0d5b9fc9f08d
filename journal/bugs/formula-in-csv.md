# CSV output had formulas without a notice

**Found by** the tester of the file connectors.

**Symptom.** A writer stored `=1+2`, and a spreadsheet evaluated it in an export.

**Cause.** Cells were written unchanged and unchecked.

**Fix.** `export`, `run` and `log` must stay exact, so `FormulaFinder` names the first cell that starts like a formula
and is not a signed number. `decisions` is only read by people, and puts an apostrophe before such a cell.

**Test.** `FeedProcessTest.exportNamesAFormula`, `logNamesAFormulaAndDecisionsKeepItText` and
`runKeepsEscapeSequencesAndNamesAFormula`.
