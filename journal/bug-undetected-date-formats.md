# Dates in a swapped field order or an unlisted format are inserted again (open)

**Found by** the author of the date comparison.

**Symptom.** A day-first table with `02/01/2026` accepts the month-first `01/02/2026` without a message, if all cells of the feed are
valid in the table's order and fewer than 4 values show the swap. The same holds for formats that the manual does not list, such as
`Sat 31 Jan 2026`, `2026年1月31日` or Lithuanian month names.

**Why it is open.** The swapped feed has the bytes of an ordinary feed for 1 February. The other formats are not parsed, and each further
name can [refuse ordinary codes](bug-code-prefixes-refused-as-months.md).

**Test.** `KeySpellingTest.respelledDatesInsertNoRows`, an expected failure.
