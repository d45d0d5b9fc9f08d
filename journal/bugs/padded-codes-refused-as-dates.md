# New codes are refused if the stored codes are valid dates

**Found by** the tester of the date key check, as the remainder of [a larger case](codes-refused-as-dates.md).
`06095eaa` loads these feeds.

**Symptom.** A table has `aisle/rack/level` keys for aisles 1 to 12. A feed of aisle 13 is refused because `13/11/01` can be
the stored `11/13/01`, although the feed's `13/13/01` is no date. COPY can refuse `27-3-10` beside `40264` alike. No data is lost.

**Cause.** `KeySpellingCheck.isRefused` counts only the stored rows that are no dates, and not those of the input.

**Fix.** `DateKeyComparison` reads each cell like the column's other cells of its layout. If at least two and 2% of them are no
dates, in the table or in the input, the layout holds codes. Otherwise the field orders that fit them apply. Placeholders such as
`00/00/0000` and cells of another form are no evidence. A layout with a name needs 50%, since `Total 2026` has that of `Jan 2026`.

The inserted cell's layout decides, or that of a stored integer. Any stored code would be too much: a spreadsheet turns the code
`11/13/01` into `11/13/2001`. Codes that are all valid dates are ambiguous, and the refusal says how to add them.

Rejected: adding the input's non-dates to the count leaves 60 matches against 40 non-dates. The share of matching inserted keys
separates nothing: it is 60% for a new aisle, and 3% for a respelled month that overlaps the table by one day.

The tester of key spellings reported the refusal of codes that are all valid dates again. No fix exists: the code `13-1-20` beside `1-13-20` has the
bytes of 13 January respelled day-first, so accepting it would duplicate that row. In over 200 generated tables of three counters, with a feed
that continues one of them, no feed was refused.

**Test.** `KeySpellingTest.acceptsNewCodesIfAllStoredCodesAreValidDates`, `refusesAnotherSpelling`.
