# After an upgrade, incremental passes left violations

The tester of the fix for [later determinants](exception-ignores-later-determinant.md) changed such a determinant
under the earlier release, repaired, and upgraded. Each later pass committed with two violations.

## Cause

The old write was merged under the new rule, so the exception ended before the baseline's marker, where no incremental
pass looks. Any other change in what counts as a violation would have the same effect.

## Fix

A repair records its release's data version, and one of another version is no baseline. The first repair after an
upgrade reads all rows.

## Test

`OldDataProcessTest.firstRepairAfterAnUpgradeReadsAllRows`.
