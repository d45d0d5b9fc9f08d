# `undo` replaced a value that `reject` had restored

The tester of the review workflow undid pass 1 after rejecting pass 2's rewrite of the same cell. The cell got its
original typo, which the exception then protected.

## Cause

`TableSnapshot.isInEffect` compared the value and the write position, but not the mark.

## Fix

`undo` and `reject` skip and count a marked cell. A point read does not apply the changes that end marks, so they read
the row with its whole history.

## Test

`ReviewTest.undoOfAnOlderPassSkipsACellWithAnException`, and the model of `RandomHistoryTest`.
