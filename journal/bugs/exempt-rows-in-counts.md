# Exempt rows made a valid key a placeholder

The tester of the review workflow found that after a `reject` of 488 cells, seven typos made a pass clear the key of all 587
rows of the group. `check` also counted the exempt rows as minority cells, and gave all rules of a determinant the first
one's `applicable_rows`.

## Cause

A column's value counts omit excepted cells, but many sites divided them by the group's row count, which includes those rows.

## Fix

`ColumnSummary` has its own row count and weight, and every ratio over a dependent uses them. That adds one or two varints to
each violated column of a summary. If the table has exceptions, `check` counts the applicable rows of each rule. An abort
names no exempt row.

## Test

`ExceptionInvariantTest.exemptRowsDoNotMakeTheirKeyAPlaceholder`, `checkOmitsExemptRows` and `abortNamesNoExemptRow`.
