# `check` of wide rows ended nodes

Found while repeating `HeapLimitProcessTest` with the shape `WIDE_ROWS`. As the first job on three nodes of 128 MiB,
`check` ended a node in three of three runs.

## Cause

The samples of 30 rules had 10 MB of whole cells, and their reduction made about six copies without a reservation. The
buffers in which a resolver summarizes one group had another 10 to 20 MB.

## Fix

`RuleChecker` reserves its samples as they grow, and `Resolver` its buffers for a summary above 64 KiB. A `check` that
exceeds the budget omits its samples, as documented. Truncated samples were rejected, because they would change the
report on large heaps too.

## Test

`HeapLimitProcessTest.requestOnWideRowsSucceeds`.
