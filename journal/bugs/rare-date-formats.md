# Date keys in less common formats were inserted again

**Found by** the tester of the date key check.

**Symptom.** A feed duplicated rows without a message if it changed keys between `20260131` and `46053`, or to or from `26/01/31`,
`01.31.2026`, `31JAN2026`, `Jan-26`, `31-Ene-26`, or a time with a fraction or a lower-case `am`.

**Cause.** `KeyDate` did not parse them, because each further reading refused more codes.

**Fix.** It parses all three field orders, and [the column's cells](padded-codes-refused-as-dates.md) select the reading. Month
names come from the JDK's data for 20 languages. A month matches only a month, since a table can have `2026-01` beside `2026-01-01`.

`26/01/31` is also valid in the order of `31/01/26`. Matching all such pairs would refuse the ordinary `25/01/26` beside `26/01/25`,
so they match only if at least four values of one stored field are in another field of the input, more than that field has in the
table. A smaller feed is valid in the table's own format, and is read in it. A first attempt let single cells have the year first:
it refused the code `30/02/05` beside `05/02/30`.

Of 1,210 feeds that respell a year's keys between 24 formats of days or 8 of months, `f46f5f96` accepts 621 and the fix none. Of 300
feeds of new codes, they refuse 3 and none.

**Cost.** If several field orders fit all keys of a table, as with `31/01/26`, each load hashes all keys. The messages of the check changed.

**Test.** `KeySpellingTest.refusesARareDateFormatInSomeRows`, `refusesSwappedFieldsThatAlsoFitTheStoredOrder`,
`refusesAWeekOfDaysInTheFieldOfTheYear` and `acceptsLaterDatesInTheStoredFormat`. Two cases that accepted `20260131` beside `46053`
and `13-1-20` beside `1-13-20` without evidence of codes became refusals.
