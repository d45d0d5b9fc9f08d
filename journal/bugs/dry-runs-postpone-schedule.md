# Dry runs and rejects postponed the schedule without limit

The testers of the review workflow and of clients' histories ran dry runs more often than the schedule's interval. No
scheduled pass started.

## Cause

`PassScheduler` measured the interval from the last pass of any kind and state.

## Fix

It measures from the last scheduled pass or committed repair. `IndexScheduler` likewise takes the plan of the previous
scheduled pass.

## Test

`PassHistoryTest.dryRunsDoNotPostponeTheSchedule`.
