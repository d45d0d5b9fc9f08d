# Policy merge overwrote cells with an exception

The tester of the review workflow found that under `merge`, excepted cells voted and were overwritten if their group had any
other violation.

## Cause

`ColumnMerger` formed its classes without regard to exceptions.

## Fix

The same as [for the fallback](fallback-rewrites-exceptions.md), which shares that class.

## Test

`ExceptionInvariantTest.exceptedCellsNeitherVoteNorChangeUnderMerge`.
