# Dates in a swapped field order or an unlisted format are inserted again (partly fixed)

**Found by** the author of the date comparison.

**Symptom.** A day-first table with `02/01/2026` accepts the month-first `01/02/2026` without a message, if all cells of the feed are
valid in the table's order and fewer than 4 values show the swap. The same held for `Sat 31 Jan 2026`, `2026年1月31日` and Lithuanian
month names, which were not parsed.

**Fix.** `DateText` removes weekdays, ordinal suffixes, unit names, a final dot and `GMT`, and the existing parser reads the rest. A weekday
must fit its date, so sales orders like `SO 2026-01-05` count as codes, although `So` is the German Sunday. Nine further languages add only
names of five or more letters, because short ones [refuse ordinary codes](code-prefixes-refused-as-months.md).

A first attempt read `48-MAR` as a month, and refused four generated feeds of such codes. Only `48-Mar` is one. All locales of the JDK were
rejected: `listopada` is the Croatian October and the Polish November, so a Croatian table would refuse its own November.

**Cost.** Each load into a table with such keys hashes all keys. Classifying a text key like `ORD-2026-0000001`, once per segment and
process, takes 1.5 µs instead of 0.7 µs on a busy machine.

**Open.** The swapped feed `01/02/2026` has the bytes of that table's ordinary feed for 1 February, and `26/03/14` beside `14/03/26` those of a
feed for 26 March 2014. No check can refuse one and accept the other. No list of formats is complete either: `31012026` and `2026-W05-6` are not read.

**Test.** `KeySpellingTest.refusesRespelledDatesAndMonths` and `acceptsDatedCodesWhosePrefixesNameWeekdays`. `respelledDatesInsertNoRows` is an
expected failure.
