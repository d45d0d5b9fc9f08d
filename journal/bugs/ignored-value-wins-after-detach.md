# An ignored value won after a detach in its group

The tester of incremental passes found that an `ignore`d zip overwrote a real one with confidence 1, once another row of the
group had been detached.

## Cause

`DetachCut` prescribed the most frequent value for a group with a detached NULL, without a vote and so without directives or
edits.

## Fix

The other values hold an ordinary vote without the NULL rows. Those give way in the next iteration, unless only an ignored or
missing value is left.

## Test

`DirectiveInvariantTest.ignoredValueLosesAfterADetachInItsGroup`.
