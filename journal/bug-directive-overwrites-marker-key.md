# `prefer` overwrites the rows of keys such as `99999` (open)

The second tester of the engine's fixes gave 150 rows the phone `99999` or `+00000000000`. Under `prefer latest` the
pass overwrote 149 streets, and under `prefer edits` one edit spread. `06095eaa` cleared these keys instead.

## Cause

`b3974776` made `GroupSummary.indicatesPlaceholder` use `NullMarkers.isMissingValue` instead of `isBuiltInMarker`, so
that the id `11111` keeps its rows. That takes these keys as real too.

## Fix

None yet. Untried: treat keys of only zeros or only nines as markers again.

## Test

`RepairDecisionTest.preferLatestDoesNotCopyAStreetToTheRowsOfADefaultPhone` is an expected failure.
