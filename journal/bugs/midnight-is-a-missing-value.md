# 00:00:00 was taken for a missing value

The tester of [the fix for markers](ignored-value-wins.md) found that a closing time of `00:00:00` lost under `prefer
latest`, and with a majority of 3:1 under `merge`.

## Cause

Every repeated digit was missing unless it was a plain number.

## Fix

The test names what is missing instead: only zeros, an integer of nine digits, or seven digits in the fields of a phone
number or date.

## Test

`DirectiveInvariantTest.newestValueWinsUnlessItIsMissing`.
