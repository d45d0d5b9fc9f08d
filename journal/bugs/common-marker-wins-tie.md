# A common marker won a tie against a real value

The tester of [the fix for markers](ignored-value-wins.md) found that `N/A` won groups of 5:5 in a column with 30 values.
In another table, the empty string in 17 rows overwrote a value in 43.

## Cause

The discount for a marker was one cost among others. Table-wide evidence against the real value, such as being a minority in many
groups, could outweigh it, although that evidence never counts in favour of NULL.

## Fix

Such evidence counts for no missing value. That corrected the ties of the first table, but markers still won at 31:29 and 17:43 in
the second, by a term that was not traced. `Dispute.isOutranked` therefore enforces the invariant in the vote: a missing value
that no client wrote loses to a real value with half its weight, unless that is its misspelling or has only moved rows.

The test uses the group's counts and not the sides that were read, because the repairs before the first vote see only their own side.
`logistics` has 2,844 wrong rewrites instead of 2,836, and the other scores are equal.

## Test

`DirectiveInvariantTest.commonMarkerNeedsSeveralTimesTheRowsOfAValue`.
