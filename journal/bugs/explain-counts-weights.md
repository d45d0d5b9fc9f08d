# explain showed trust weights as counts

The tester of the review workflow found that a class of 6 cells was shown with counts of 32 and 1.

## Cause

Both policies stored a value's weight in the explanation.

## Fix

They store the number of cells. The logs of earlier passes keep their weights.

## Test

`RewriteLogEntryTest.explanationCountsCellsAndNotWeights`.
