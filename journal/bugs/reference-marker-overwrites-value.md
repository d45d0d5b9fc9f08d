# A marker in a reference table overwrote correct cells

A tester of repair decisions found that a reference row's `N/A`, empty string or `ignore`d value was written to its whole
group.

## Cause

`ReferenceReader` skipped only NULL.

## Fix

It skips each row with a missing key or value, or an ignored value, so passes, `check` and `verify` agree. Such a group is
decided as usual.

## Test

`RuleClausesTest.missingReferenceValueSaysNothing`.
