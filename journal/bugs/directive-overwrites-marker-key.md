# `prefer` overwrote the rows of keys such as `99999`

The second tester of the engine's fixes gave 150 rows the phone `99999` or `+00000000000`. Under `prefer latest` the
pass overwrote 149 streets, and under `prefer edits` one edit spread. `06095eaa` cleared these keys instead.

## Cause

`b3974776` made `GroupSummary.indicatesPlaceholder` use `NullMarkers.isMissingValue` instead of `isBuiltInMarker`, so
that the id `11111` keeps its rows. That took these keys as real too.

## Fix

Such a key is a placeholder again, unless its group is like the rule's other groups (`DefaultKeyDetector`): two other sampled
keys have half as many values, or most have exactly as many rows, as with one row per product and month. The pass and `check`
share that test.

Two simpler ideas were dropped before any code. Taking only zeros and nines for markers erases product `99999` and overwrites
phone `11111`. Comparing only the sizes of the groups overwrites 30 rows of zip `99999` among zips of 100 rows.

## Cost

A pass or a `check` under `prefer` or `trust` takes one more round. If a directive selects among 8 or more values, it also looks up
the sizes of 1,024 groups per such rule. A real id such as `11111` loses its key if nearly no other key has a history and the groups
differ in size, as in `06095eaa`, unless [a pass has accepted it](accepted-id-is-cleared.md).

## Test

`DirectiveInvariantTest.defaultKeyIsCleared...` fail if no such key is a placeholder, and
`idThatResemblesADefaultKeepsAHistoryLikeThoseOfOtherIds` fails if each is.
