# Respelled dates are inserted again if their column resembles codes (open)

**Found by** a review of the exceptions for codes.

**Symptom.** With only a notice, a table accepts

- `31/01/26` beside `31/01/2026`, if at least two and 2% of the cells in the feed's form are invalid dates,
- `JAN 2026` beside `Jan 2026`, if half of the cells are like `Total 2026`, and
- `Dez-25` beside `Dec-25`, if the column has at least 10 years and at most 3 months.

**Why it is open.** Such columns have the same summary as columns of codes, whose new keys must load.

**Test.** `KeySpellingTest.respelledDatesInsertNoRows`, an expected failure.
