# An ignored value or a marker beat six real values

The tester of incremental passes found that two rows with an `ignore`d value or `N/A` overwrote six rows with different real
values.

## Cause

A dispute keeps six sides, markers last. Without its side, the plurality counted as unread in every vote, and the fallback
then took the plurality without a test.

## Fix

The heaviest side is always kept. No row adopts an ignored value, a vote for one ranks last, and no `prefer` selects one. The
fallback and `merge` rank real values before missing and ignored ones.

`prefer latest` treats a missing value like NULL. `Null` and numbers such as `999.99` are markers but not missing, because a
newest price or a surname must still win.

## Test

`DirectiveInvariantTest.frequentPlaceholderLosesToManyValues` and `newestValueWinsUnlessItIsMissing`, each by vote, by
fallback and under `merge`.
