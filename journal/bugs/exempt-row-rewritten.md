# A row was rewritten under a rule from which it is exempt

The testers of the repair engine and of the review workflow found that a row with an excepted key cell lost its premium under
that key, and that one with an excepted street lost its phone as a placeholder.

## Cause

`DisputedRow.findGroup` disregarded exceptions in the inputs, and `Placeholders` cleared all rows of a group.

## Fix

Both omit exempt rows, and so do reverse lookups, the conflict limit and the check of time units.

## Test

`ExceptionInvariantTest.rowWithAnExceptedKeyCellEntersNoGroup` and `exemptRowKeepsAPlaceholderKey`.
