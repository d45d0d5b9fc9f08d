# Dates before 1900 or subtotal rows let a feed insert stored dates again

**Found by** the tester of the date key check.

**Symptom.** A key column has dates such as `31.01.2026`, and at least 8 distinct cells such as `01.01.1899` or `Total 2026-01`.
A feed that writes `31.01.26` inserts a second row with a notice, instead of being refused.

**Cause.** [The fix for codes](codes-refused-as-dates.md) accepts one possible match per stored row that is no date from
1900 to 2099.

**Fix.** [Only cells of the same layout are evidence](padded-codes-refused-as-dates.md), and years from 1500 are plausible.

**Test.** `KeySpellingTest.refusesATwoDigitYearBesideOldDatesOrSubtotals` and `rowsOfAnotherFormJustifyNoDateConflict`. The latter
replaces a test that demanded this bug: 18 dates inserted again beside 18 other rows.
