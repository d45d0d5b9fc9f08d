# `bench --nightly` could not load the workload `random`

The author of the guard's benchmarks found that 10 million rows could not be loaded on two cores.

## Cause

The generator built all rows in its constructor, so the call that asks for the column names exceeded its timeout of 30
s.

## Fix

The schema comes from a table of 1,000 rows with the same seed. The rows are built at the first read, for which the load
polls.

## Test

`RowProviderTest`.
