# New codes are refused if the stored codes are valid dates

**Open.** Found by the tester of the date key check, as the remainder of [a larger case](bug-codes-refused-as-dates.md).
`06095eaa` loads these feeds.

**Symptom.** A table has `aisle/rack/level` keys for aisles 1 to 12. A feed of aisle 13 is refused because `13/11/01` can be
the stored `11/13/01`, although the feed's `13/13/01` is no date. COPY can refuse `27-3-10` beside `40264` alike. No data is lost.

**Cause.** `KeySpellingCheck.isRefused` counts only the stored rows that are no dates, and not those of the input.

**Untried remedy.** Add `countCodeRows(loaded)`. Feeds with fewer such rows than matches need a ratio too. Both would accept
more dates in another spelling.

**Test.** `KeySpellingTest.acceptsNewCodesIfAllStoredCodesAreValidDates` is an expected failure.
