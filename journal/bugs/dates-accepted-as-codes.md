# Respelled dates are inserted again if their column resembles codes (partly fixed)

**Found by** a review of the exceptions for codes.

**Symptom.** With only a notice, a table accepted the following keys.

| Keys | Cause | Fix |
|---|---|---|
| `31/01/26` beside `31/01/2026` and `30/02/26` | `30/02/26` is valid only year-first, which set the order of its layout | A day that only its month lacks excludes no order |
| `31.01.2026` beside `2026-01-31`, with 2% invalid dates | They made the layout one of codes | They do not if the stored day has four year digits and another layout, which holds dates |
| `JAN 2026` beside `Jan 2026`, with half of the cells like `Total 2026` | The same | An English name with four year digits is a month beside another such month |
| `Dez-25` beside `Dec-16` to `Dec-25` | Ten numbers made them codes | Codes need [two indicators](code-prefixes-refused-as-months.md) |

Ignoring the other cells whenever the names are equal was rejected: the tickets `MAR-10` and `MAR-2010` are different keys.

**Open.** Two kinds of feeds have the bytes of ordinary new codes, which must load, and get a notice:

- `13/11/01` with the typing errors `13/13/01` and `13/14/01`, beside `11/13/01`, is also [aisle 13](padded-codes-refused-as-dates.md).
- `SET-01` and `SET-02` beside `SEP-01` and `SEP-02` are two Septembers in Italian, and also a new series of articles.

**Test.** `KeySpellingTest.refusesRespelledDatesAndMonths`. `respelledDatesInsertNoRows` is an expected failure.
