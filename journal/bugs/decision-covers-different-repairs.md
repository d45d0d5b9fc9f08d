# One decision covered different repairs

The tester of incremental passes found that a rewrite under `~>` was logged with a confidence of 0.25, that of another row's
detach.

## Cause

A decision's id came from the first repair of a row only, and a decision has the least confidence of its rows.

## Fix

The id includes the rule, column and value of each repair. A repair under `~>` that spreads a detached NULL is withheld like
a detach.

## Test

`RewriteLogEntryTest.rowsShareADecisionOnlyIfAllTheirRepairsAreEqual`.
