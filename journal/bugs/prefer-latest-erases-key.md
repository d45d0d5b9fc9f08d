# A price history lost its key under prefer latest

The tester of incremental passes found that a product with 8 or more prices lost its key in all rows under `prefer latest` or
`trust`.

## Cause

The tests for a placeholder and for a shared key used row counts alone.

## Fix

A preferred value, or one with enough trust weight, is dominant. The pass, `check` and the limit share
`GroupSummary.indicatesPlaceholder`. A key that is a marker stays a placeholder, or the newest row would overwrite all rows
with `N/A`.

## Test

`DirectiveInvariantTest.selectedValueWinsAmongManyValues`.
