# A new controller leader restarted `--timeout`

A reviewer of the documents found that they disagreed about it. A pass could outlast its timeout by that timeout again,
for each change of the leader.

## Cause

The deadline was a timer of the leader, because wall clocks can differ.

## Fix

The leader subtracts the pass's age. The first version took it from the wall clock, which
[clock skew falsified](clock-skew-moves-deadline.md).

## Test

`PassCoordinationTest.newControllerLeaderKeepsThePassDeadline`.
