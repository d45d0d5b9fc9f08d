# The older row won in a column of mixed time units

The tester of the connectors reproduced a documented caveat: under `merge`, a row of 2020 in epoch milliseconds overwrote
rows of 2026 with timestamps.

## Cause

The units were checked in the snapshot's groups, but a pass moves rows. Under `guarded`, a rewrite also carried its time into
the row's other groups.

## Fix

Each class is checked before its vote, and the abort names both values. In a column of mixed units, a rewritten cell has no
time. Other columns pay nothing.

## Test

`DirectiveInvariantTest.mergeRefusesToOrderAMovedRowWithAnotherTimeUnit` and `rewriteCarriesNoTimeToAGroupWithAnotherUnit`.
