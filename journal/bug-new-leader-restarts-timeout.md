# A new controller leader restarted `--timeout`

A reviewer of the documents found that they disagreed about it. A pass could outlast its timeout by that timeout again,
for each change of the leader.

## Cause

The deadline was a timer of the leader, because wall clocks can differ.

## Fix

The leader subtracts the wall time since the pass's start, within zero and the whole timeout. After a change of the
leader, the deadline is therefore off by the difference of the two clocks. An early abort changes no cell.

## Test

`PassCoordinationTest.newControllerLeaderKeepsThePassDeadline`.
