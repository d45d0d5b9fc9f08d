# An index build had no timeout

A lead of the tester of indexed passes: a build that hangs pauses a frequent schedule for as long as the controller's
leader stays.

## Cause

`IndexScheduler` waited for its jobs without a limit, and a [worker that was started twice](worker-started-twice.md)
never ends.

## Fix

That cause is fixed for all jobs. An index job is also cancelled after 2 h, the default timeout of a pass, and retried
after the usual delay.

## Test

`WorkerRestartTest.indexBuildIsRepeated` and `IndexJobTimeoutTest`.
