# An exception ignored the determinant of a later rule

The tester of the review workflow added `branch -> city` and changed the branch of a row whose city had an exception.
The exception stayed, and `verify` reported no violation.

## Cause

A mark stored only the determinants of the rejected pass's rules.

## Fix

A mark also records which other columns have changed since the reject. Jobs and `exceptions` read the batches through
the determinants of their own rules, which hides a mark if one of them has changed. The storage files have version 5 for
the new field. Reading the marks decodes each marked row's history once more.

Storing the rules of the time of the reject fixes only one order of the two commands. Updating the marks in `rules set`
would make it an operation on all shards, with a table version of its own. Sending the rules to the shards in the
background would miss a write that directly follows `rules set`.

## Test

`ReviewTest.changeOfADeterminantOfALaterRuleEndsTheException`, in both orders and for all three plans.
