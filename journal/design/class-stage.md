# The class stage of policy `guarded`

## Problem

The stage must end with no violation from any input. Repairing one column after another takes 26
steps on the insurer rules, each of about a dozen exchange rounds, and in billions of rows every
column has something left. The budget for the stage was about 60 rounds.

## Choice: all columns in every iteration

Each row orders its own cells: a cell waits only while a losing cell of the same row lies upstream.
An iteration is one incremental count, one batch of lookups and two rounds of fixed-size ballots,
about 11 rounds in all. The column-by-column order survives as policy `merge`, which shows its cost:
on the 31-rule `chain` workload, before inference existed, 700 rounds against 117 for the same result.

## What went wrong

- **Deferring on direct inputs only.** On 50,000 insurer rows the stage alone had precision 0.44. A
  stale address has a wrong county and a wrong state that confirm each other through their cycle, so
  the row looked like a bridge row and lost up to ten cells to a detach. Now a cell waits for every
  losing cell that can reach it, and a confirmation that rests on a losing input does not bind. With
  both changes the stage alone reached precision 0.882 and recall 0.966 on 1 million rows. The two
  were not measured separately.
- **A false rule exhausted the heap.** `state -> city` added to the insurer rules makes nearly every
  row active, at about 9 KB each, and 1 million rows did not fit in 3 GB. Active rows are now
  processed in chunks under the memory budget, and the rewrite limit is also applied to the first
  count, before any cell is rewritten.

## Waiting, measured after inference

Insurer, 1 million rows, seed 7, `error-rate=0.008`, `repeated-error-rate=0.002`, one worker.
Inference left 62 violating groups. Damage is the whole pass's; rounds are the stage's.

| Variant | Correct cells damaged | Rounds |
|---|--:|--:|
| First design: wait 1 iteration before a detach, 2 for a merging or provisional group | 822 | 97 |
| No wait before a detach | 822 | 94 |
| ... and 1 iteration for a merging or provisional group (base of the rows below) | 822 | 86 |
| No merging and no provisional groups | 933 | 62 |
| No frequency tie-break | 705 | 76 |
| A vote rewrites a cell once instead of twice | 708 | 81 |

On 20 random schemas of 30,000 rows, mean precision stayed between 0.869 and 0.871 in all six.

The guess that a detach should wait for its neighbours was wrong, and the wait is gone. Merging
stays. A vote rewrites a cell once. The frequency tie-break did harm, probably because on an
identifier the more frequent value is another entity's. It is kept only for columns that are no
rule's input, where a small table has no other way to tell `Alan` from `Alxn`.

## The tail

On 8 million insurer rows with default errors, the iterations started with 153, 14, 10, 3 and 3
violating groups. The tail grows with the table and every iteration costs the same rounds. Always
detaching whatever is left after a fixed number of iterations is too damaging (first design, same
table as above):

| Voting iterations | Correct cells damaged | Rounds |
|---|--:|--:|
| Unlimited | 822 | 97 |
| 3 | 1,165 | 56 |
| 2 | 1,221 | 47 |

That is about 19 damaged cells per abandoned group. So voting stops after three iterations only if
at most one group per 10,000 rewrites is left, which by that rate costs at most 0.2% of precision.

## Class ids

An id per true class would need the connected components of every rewritten column, in O(log n)
further rounds, only to label the log. An id therefore names the group whose vote rewrote the cell.

## Rounds of the count

Each search for violations had two reductions: one asked whether any worker had changes, and one
added up the violating groups. The first is gone, and the second travels in the round that delivers
the rows. A whole pass over 500,000 insurer rows on 8 workers fell from 137 to 125 rounds.

## A shorter tail

On 8 million rows, five voting iterations started with 178, 48, 43, 28 and 17 violating groups. After the
first, these were a handful of rows whose rewrites propagated one column per iteration, at 9 rounds each.
The estimate of 19 damaged cells per abandoned group no longer held: for a row that inference cannot explain,
such a chain of votes is wrong at least as often as a detach. Correct cells damaged / mean rounds of the
whole pass:

| Voting ends after | Insurer, 2 x 1 M rows | Repeated errors, 2 x 500,000 | 30 random tables |
|---|---|---|---|
| 3 iterations, at 1 group in 10,000 | 177 / 79 | 712 / 104 | 3,939 / 76 |
| 1 iteration, at 1 in 1,000 | 167 / 71 | 706 / 99 | 3,934 / 76 |
| The same with a cost for rare blocks (base of the rows below) | 159 / 71 | 521 / 105 | 3,869 / 76 |
| At 1 in 300 (chosen) | 159 / 71 | 512 / 85 | 3,884 / 75 |
| At 1 in 30 | 159 / 71 | 512 / 85 | 3,883 / 73 |

At 1 in 30, recall on the random tables fell by 0.002. The ratio refers to the snapshot's violating groups,
which every worker knows without a reduction. With a `prefer` directive or a noisy rule the first line still
applies, because there the votes are the intended repair and their consequences must follow.

The frequency tie-break scans each column that has a tie, and a large table has ties in nearly every column.
It took 186 of the stage's 230 ms on 8 million rows, and is now limited to tables of 1 million rows.
