# `export --on-nodes` of long cells to Parquet ended nodes

A heap dump of `HeapLimitProcessTest` had 15 MB in a Parquet writer's metadata. An export of 360 rows of 3 MB then ended
three nodes of 128 MiB.

## Cause

The library keeps the least and the greatest cell of each column and row group, and truncates them only when it writes
the footer. They grew with the file, to 102 MB.

## Fix

A writer with a memory limit collects no statistics. The library has no setting that bounds them earlier. A reader of
these parts cannot skip row groups by their value ranges; an export through the client is unchanged.

## Test

`HeapLimitProcessTest.requestOnWideRowsSucceeds`.
