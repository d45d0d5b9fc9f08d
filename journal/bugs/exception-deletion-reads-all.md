# Deleting one exception ended the controller's leader

The tester of the engine rejected 4,000 decisions on nodes of 128 MiB. `exceptions --delete` of one id then ended the
leader.

## Cause

`ReviewPlanner` validated the ids against the list of all exceptions, with ten cells of each from every shard. Each page
of that list also encoded the cells of all later pages.

## Fix

`ExceptionsRequest` has the ids, and the shards answer with only those, without cells. A full page skips the cells
beyond it.

## Test

`SmallHeapProcessTest.deletionOfAnExceptionDoesNotReadTheOthers`.
