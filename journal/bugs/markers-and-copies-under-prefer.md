# Markers and corrupted copies under `prefer`, and legacy charsets

A tester's variants of [the bugs about a value's form](form-of-a-value.md).

| Symptom | Cause | Rule |
|---|---|---|
| Under `prefer latest`, `2130` or `2132.0` overwrote `02130` and `02132` | Any `prefer`, and a higher `trust`, turned off the test for copies | A corrupted copy loses under all of them, and its original takes its time. Only a client's edit is exempt |
| `########`, `#NV`, `*`, `0` and `No Address` overwrote streets | Markers were a list of words | A value is missing if it lacks what nearly all values of its column have: a letter or digit, a letter, or the absence of a leading `#`. So is a negation among values with digits |
| Two `Z¸rich` replaced `Zürich` | Only UTF-8 was known as the true charset | A round trip through two legacy charsets. It holds in both directions, so the copy is the one with a misplaced character |
| Five `PH` lost to one `140` | `Violation.isOutranked` took a short missing value for its own real rival, so it lost at any ratio | The rival is another value. A few capitals among short numbers are not malformed |

`Err:502` and `Not Specified` only extend the lists, as do `0` among phone numbers and the zero dates of spreadsheets and SQL Server.

A second tester found further forms, which the same rules now cover: `nan nan`, `XXXXX`, escapes such as `Z&#252;rich`, `Zrich`, upper-cased mojibake, `4,11111E+15` and a
spreadsheet's 15 digits. A date in a column of phone numbers still wins, as any value in another format does.

## Options that were rejected without a run

- **A marker is a value that many unrelated groups have, in a column whose other values belong to one group each.** That needs no language. But `Self-employed`
  among employers, or a dormitory among streets, has the same statistics, and could then never be the newest value. A phrase such as `Keine Angabe` stays a limit.
- **The copy has symbols where its rival has letters.** `O’Fallon` and `Acme™` would lose to their own misdecodings `OíFallon` and `Acmeô`.
- **Every lossy copy loses under `prefer latest`.** `Gold` after `Gold Plus` and `IBM` after `Ibm` are ordinary changes.

Policy `merge` ranks a class's values by an associative operation, which cannot compare pairs. It gains the markers, but not the copies.

## Scores

Seeds from 61001, before and after. The logs are identical for `insurer` at three error rates, `claims`, `hierarchy` and `random`, 28 tables in all. Six of `logistics` have
other logs but equal scores, and so have two timelines each of `billing` and `rental`. On two of `purchasing`, precision went from 0.9397 to 0.9395, and recall from 0.8691 to 0.8682.
The four public tables were not run.

**Test.** `ValueFormInvariantTest`.

## The remaining forms

| Symptom | Rule |
|---|---|
| `UNK`, `Invalid Date` and `Keine Angabe` overwrote streets | A text had no time if it lacked both the digit and the word count of the other values, until the last section withdrew that. A first version made such a text a missing value, so that a majority of `Broadway` lost without any directive, as did `Rose Cottage` in a column with 7% of house names |
| `1970-01-01` overwrote a phone | A date has no time in a column that has none |
| `Mßlaga` overwrote `Málaga` | A sharp s after a consonant is misplaced. That alone would leave `Espańa`, `Mõrz` and `Dvoøák`, whose direction no rule shows. So time does not decide between two transcodings: the newer one needs more rows |
| Copies won under `merge` | The class's aggregate already has its three heaviest values. The pairs are compared after the reduction, which therefore stays associative |
| `Keine Angabe` overwrote cities | `UnlistedMarkers` aborts the pass, and names the `ignore` line |

The last one is an abort and not a repair, because a new warehouse that products from many others move to has the same statistics. Three conditions keep ordinary changes
out: no digit (a sale price, a renewal date), about one replaced value per group (a new manager replaces a few), and few rows outside the conflicts (a city that people move to has residents).
A phrase in under eight groups of a text column has neither a form nor a frequency that shows it, and still wins. Tables without `prefer latest` run no further round.

## The form of a text selects no winner

The word count made a newer `Broadway` lose, against the directive, and missed `Keine Angabe` among streets of two words such as `Hauptstraße 5`. It is deleted. A missing digit
is now a third sign in `UnlistedMarkers`, and any two of the three abort the pass. Among streets, four replaced values therefore suffice ([at first two](open-variants.md#a-fourth-tester)), and a marker that is already common in the
table is caught too. `UNK` and `Invalid Date` joined the listed words.

| Option | Why not |
|---|---|
| Abort for a single text without a digit | A table with a few house names would abort every night |
| Let a repeated text lose, and a single one win | The count has selected each group's newest value before the repetition is known. It would also revert two people's move to one house in silence |
| Abort from two replaced values in every column | In a simulation of Zipf-distributed cities in which 2% of the keys move, 4%, 23% and 70% of the nights abort at 2,000, 20,000 and 200,000 keys |
| Abort from three | None of those 440 nights aborts. But a new manager who takes over three colleagues' accounts would, and that table has always been repaired |

**Limit.** In each line, the two tables differ only in the letters of one value, which no other row has. The newer value is right in the first, and a marker in the second:

| Older values | Newer value | Or |
|---|---|---|
| Up to seven different cities | `Santa Monica` | `Keine Angabe` |
| Up to three numbered streets | `Broadway` | `Onbekend` |
| Up to three short numbers | `PH` | `ND` |

The same holds for a marker among cities that has most of its rows in groups without a conflict, as a city has its residents. A rule without a dictionary treats both alike, so the user's directive
decides. `ValueFormInvariantTest.rareMarkerWinsLikeTheNameThatHasItsForm` pins that.
