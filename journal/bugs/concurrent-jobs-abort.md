# Concurrent passes aborted each other on memory

The tester of the operator's tools gave three tables the same schedule. Their passes aborted in every round with
"exceeds the memory budget", although each fitted alone.

## Cause

Each job sizes its data as if it were alone, and an abort on memory was final.

## Fix

The coordinator notes which jobs overlap (`JobAdmission`). A job that exceeds the memory beside another one starts its
next attempt alone, and later jobs wait behind it. Running every job alone would make a short scheduled pass wait for
each long `verify`.

## Test

`MemoryBudgetTest.passesThatExceedTheBudgetTogetherRunOneAfterAnother`.
