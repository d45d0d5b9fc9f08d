# Deleting passes removed the metric of the last repair

The tester of the operator's tools deleted the last committed repair while later passes aborted.
`fdrepair_last_committed_pass_age_seconds` disappeared, so the alert for a missing repair stopped.

## Cause

`ClusterGauges` searched only the listed passes.

## Fix

The catalog keeps the last committed repair when it is deleted, and the list of passes always includes it in a field of
its own.

## Test

`EndpointsProcessTest.dryRunsAndDeletionsDoNotHideAMissingRepair`.
