# Directives revert real changes that look like errors

**Open, and a regression from 0.3.0.** An independent tester planted each case ten times at `73025339`.

| Directive | Real change, in one loaded row | Reverted, of 10 | In 0.3.0 |
|---|---|--:|--:|
| `prefer latest` | `Oak St` to `Oak Ct`, `4th St` to `5th St`, or a spouse's email | 10 each | 0 |
| `prefer latest` | A move with a stale city, which loses its zip | 10 | 0 to 2 |
| `prefer latest` | A move that only a new household member reports, who loses the phone | 7 | 0 |
| `trust` | A married name beside the former email | 10 | 0 |
| `trust` | A move to an unseen, similar zip, which loses zip and city | 10 | 1 |

**Cause.** The [conditions of directives](../design/conditions-of-directives.md) reject a selected value that resembles a typo or belongs to another entity. The rows of the first case equal those of a typo, and its decision reaches the review at 0.5.
The moves that keep their street and lose their zip are worse, because they leave an address that no row had.

**Why the conditions stay.** The old bug was worse: on that tester's seven nights, the precision under directives rose from 0.69 to 0.93. No fix has been tried. Removing `SelectedValues.isContradictedByRecord` would restore the married name.

**Test.** `SelectedValueTest.newestMoveToASimilarStreetWins` is an expected failure for the first row. The others have none, and were not repeated after `015a4ced`.
