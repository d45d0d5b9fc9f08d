# The fallback overwrote cells with an exception

The testers of the review workflow and of the repair engine found that a conflict of rigid rules anywhere in the table
overwrote all excepted cells of its column.

## Cause

`ColumnMerger` formed its classes without regard to exceptions, and the recheck skips excepted cells.

## Fix

An exempt row has no key under the rule, and so is a class of its own. `WorkingTable.addChange`, which every rewrite passes,
refuses an excepted cell. The property test of the count made such rewrites, and skips them.

## Test

`ExceptionInvariantTest.fallbackKeepsExceptedCells` and `RandomConstraintTest`.
