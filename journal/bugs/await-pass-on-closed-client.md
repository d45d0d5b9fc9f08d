# `awaitPass` on a closed client invited an endless retry

The second tester of the SQL fixes saw `OUTCOME_UNKNOWN` at once, after which the manual says to repeat the call. An
interrupted thread got the same.

## Cause

Nearly every failed wait for a pass had that code. Of eight other calls, only a row write on a closed client had it too,
although it was never sent.

## Fix

A call that begins on a closed client fails with `ABORTED`, and so does `awaitPass` on an interrupted thread. `awaitPass` also
passes on `UNAUTHENTICATED` and `PERMISSION_DENIED`. A wait that has begun still ends with `OUTCOME_UNKNOWN`, so a retry loop
ends at its next call. `abortPass` and `exceptions --delete` have sent a change, and report every failed wait as `OUTCOME_UNKNOWN`.

## Test

`InterruptedCallsProcessTest.closedClientAbortsEveryCall` and `interruptedThreadAbortsEveryCall`.
