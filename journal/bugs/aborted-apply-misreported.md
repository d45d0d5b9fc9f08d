# An aborted `--apply` was reported as not aborted

The tester of the operator's tools aborted an apply. `abort --json` said `"aborted": false`, and
`fdrepair_last_pass_aborted` stayed 0.

## Cause

Such a pass is stored as a dry run again, and only `repair` accounted for that. The metric also took the pass with the
highest number, so any dry run or reject cleared it.

## Fix

All three use `PassKind.resolveAbortedApply`. The metric takes the repair or apply that ended last.

## Test

`EndpointsProcessTest.dryRunsAndDeletionsDoNotHideAMissingRepair` for the metric, and
`PassHistoryTest.abortedApplyIsReportedAsAborted`. The latter was seen to fail with `resolveAbortedApply` returning its
argument. It covers the client, and not the call in `AbortCommand`.
