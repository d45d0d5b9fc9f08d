# `reject` misjudged whether a determinant had changed

The tester of [the first fix](reject-after-determinant-change.md) found that `reject` missed a change by a later
pass, and skipped a row whose marked determinant a feed had only repeated.

## Cause

It inferred a change from a write and from `change_position`. Passes do not advance that position, and an update of the
cell's mark does.

## Fix

A cell stores the position of its last new value where that differs. With `rewrite_position`, this adds a few bytes to
each rewritten cell's history.

## Test

`ReviewTest.rejectSkipsARowWhoseDeterminantALaterPassHasChanged` and
`HistoryRecordTest.changeOfAnotherColumnIsNoChangeOfAMarkedCell`.
