# `awaitPass` on a closed client invites an endless retry (open)

The second tester of the SQL fixes saw `OUTCOME_UNKNOWN` at once, after which the manual says to repeat the call. An
interrupted thread gets the same.

## Cause

Every failed wait for a pass has that code.

## Fix

None yet. Untried: throw `ABORTED` on entry in both states, except in `abortPass`, which has sent a change.

## Test

`InterruptedCallsProcessTest.closedClientDoesNotAwaitAPass` is an expected failure.
