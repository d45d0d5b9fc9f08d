# An identical feed or upsert ended an exception

The tester of the review workflow rejected a decision and loaded the same file again. The exception was gone, and the
next pass repeated the rewrite. The tester of decisions saw the same after an SQL upsert of the stored values.

## Cause

A client's write ended a mark whether or not it changed the cell. A load ended it whenever it changed a determinant,
even back to the typo that a pass had corrected.

## Fix

Only a change ends a mark, and a load that repeats the value that passes replaced is no change of a determinant
(`CellHistory.isRepeatedLoad`). A write of the same values between the marker and the commit of a reject keeps the mark
too.

Writes are applied to marks when layers are merged, so after an upgrade a mark that an unmerged write had ended
[could return](upgrade-revives-exception.md). A pass's rewrite therefore removes the cell's mark, which keeps such a mark off a value that nobody confirmed. A
history forgets replaced values of over 512 bytes, so a load that repeats such a determinant still ends the mark.

## Test

`ReviewTest.upsertOfTheStoredValues...` and `feedThatRepeatsARepairedDeterminantKeepsTheException`. Two cases of
`writeOfTheCellOrItsDeterminantEndsTheException` demanded the old behaviour and were replaced.
