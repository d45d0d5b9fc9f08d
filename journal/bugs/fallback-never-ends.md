# The fallback never ended

The tester of the repair engine found that four rows under `policy -> phone`, `phone -> zip` and `protect zip`, with `policy`
in the primary key, kept a pass busy until its timeout.

## Cause

The fallback recognized a detached cell by its cause. A detach that restores the snapshot's NULL has none, so the merge of
the rigid rule filled the cell again. Each change counted as progress.

## Fix

Each cell has a `CellState`: free, assigned, cleared or forced. Every rewrite of the fallback leads to a later one, which
`FallbackStates` asserts. Two steps without a rewrite abort the pass. The votes have a measure of their own, the cells that
no vote has rewritten.

The merge is followed by a count of its own, because it releases the rows that the previous count selected. A step takes one
or two more rounds.

## Test

`TerminationTest.detachThatRestoresANullEndsThePass` times out without the fix. `RandomConstraintTest` covers random rules.
