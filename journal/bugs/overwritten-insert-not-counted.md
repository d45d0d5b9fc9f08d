# A rewrite of an inserted cell was not counted as a client edit

The tester of the review workflow found that `client_edits_rewritten` was 0 after a pass had overwritten a cell of an
`INSERT`.

## Cause

`PatchRewrites` read the history only of rows with an edit, and accepted only that origin.

## Fix

It accepts an insert too, which takes one read of the history for each rewritten row.

## Test

`RewriteLogEntryTest.rewriteOfAnInsertedCellOverrulesAClient`.
