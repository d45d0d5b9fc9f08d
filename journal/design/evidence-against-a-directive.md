# What counts as evidence against a directive

**Problem.** The [first conditions](conditions-of-directives.md) of `prefer latest` and `trust` were tuned on generators whose one-keystroke differences are nearly all errors. They raised the precision there, and
[reverted real changes](../bugs/directives-revert-real-changes.md) that those generators lack. A correction has the same rows and history as a typo, so a better score could not show the damage.

**Decision.** A selected value loses only on evidence that a real change lacks: the column's other values, another dependent, or the other rows with that value. Without it, the directive decides, and the confidence brings the doubt into review.

## Options for a typo

Names and cities of the public Tax table, with a sample of 1,500 cells. A *change* is a pair of its real values that are one keystroke apart, and a *correction* is a generated typo in reverse. The figures are the rejected shares, as a range over three columns.

| A single row's word loses if | Typos | Changes | Corrections |
|---|--:|--:|--:|
| The other word is 16 times as frequent | 1% to 18% | 1% to 11% | 0% |
| That, or it has two more unknown trigrams (chosen) | 32% to 49% | 5% to 14% | 1% to 2% |
| That, or it has one more unknown trigram | 63% to 74% | 18% to 30% | 5% to 7% |

The earlier condition also rejected every word that replaced an accepted one, unless it was the more usual.

## What failed

| Attempt | Result | Change |
|---|---|---|
| A word in more than a few cells is no typo | 20 customers with `gmial.com` made it a word | Only the ratio to the other word counts |
| Subtract all of an entity's rows from the sampled cells of its word | In a large table they are seldom sampled, so `Langbberg` beat `Langberg` | Subtract their expected share |
| Unusual characters by position refute a code | It caught the year `9953` and new area codes, but reverted `v2.3.2`, `AK-1235`, `10.1.23.3`, `$$$$` and next year's date | Removed |
| An evident typo does not retract a pass's copies | It reverted the correction of `Mian` to `Main` | Removed |
| Any second value with under 5% of the rows relates two entities | Strangers with one first name or zip exchanged an email, in 2 of 8 seeds of the invariant test | The bound falls with the number of dependents |
| Any changed street confirms a new zip | A new unit beside a stranger's zip moved a household to another state | A new unit or house number confirms nothing |
| Keep a move's zip only in the search | The shortcut that restores a reloaded key bypassed it | It asks too |

## Seven nights

An independent tester's generator with 100,000 rows, on a seed that no fix had seen. The author of the fixes ran it, so it is no independent test. The current engine ran on a real node, and the others in memory on the same engine.

| Directives | Engine | Precision | Correct cells rewritten | Of those, above a confidence of 0.9 | Wrong cells at the end |
|---|---|--:|--:|--:|--:|
| `prefer latest`, `trust` | 0.3.0 | 0.690 | 4,044 | 3,974 | 3,080 |
| | First conditions | 0.932 | 570 | 316 | 932 |
| | These | 0.914 | 747 | 97 | 1,041 |
| None | 0.3.0 | 0.865 | 1,006 | | 2,798 |
| | First conditions | 0.879 | 907 | | 2,547 |
| | These | 0.891 | 817 | | 2,418 |

The loss under directives is the price of obeying them: that generator mistypes digits, and never corrects one. Of 100 sampled rewrites of correct cells under directives, 5 are plainly wrong (model-labelled):
`5st`, `2st` twice, a doubled letter in an email, and `An` for `Ann`. All five have a confidence of 0.66. The goal of none is not met.
Refuting a digit by the letters after it would catch three, but would revert `4th St` to `5th St` again in a table without the latter.

## Scores

The commands of docs/users/quality.md on seeds from 95001, before and after all of these fixes. No workload has a directive. The spread is the range of the precision between the seeds, before.
A run after the first change alone equalled the figures before. The fixes of the tester's finds came after this table. Eleven of the runs, repeated after the first half of those, kept their precision, and the seven nights kept their totals after all.

| Table | Runs | Precision before | After | Spread | Recall before | After |
|---|--:|--:|--:|--:|--:|--:|
| beers | 1 | 0.9125 | 0.9125 | | 0.0550 | 0.0550 |
| billing-5 | 3 | 0.9399 | 0.9399 | 0.055 | 0.8278 | 0.8278 |
| billing-nightly | 3 | 0.9548 | 0.9548 | 0.039 | 0.8191 | 0.8191 |
| claims | 6 | 0.9949 | 0.9949 | 0.008 | 0.9782 | 0.9782 |
| flights | 1 | 0.8861 | 0.8861 | | 0.8305 | 0.8305 |
| hierarchy | 10 | 0.9536 | 0.9536 | 0.050 | 0.9568 | 0.9568 |
| hospital | 1 | 0.9579 | 0.9579 | | 0.8939 | 0.8939 |
| insurer-dirty | 1 | 0.9928 | 0.9929 | | 0.9758 | 0.9758 |
| insurer-repeated | 3 | 0.9791 | 0.9792 | 0.009 | 0.9356 | 0.9356 |
| insurer | 3 | 0.9945 | 0.9946 | 0.001 | 0.9774 | 0.9774 |
| logistics | 10 | 0.9675 | 0.9675 | 0.021 | 0.8524 | 0.8524 |
| purchasing-5 | 3 | 0.9369 | 0.9369 | 0.039 | 0.8082 | 0.8082 |
| purchasing-nightly | 3 | 0.9282 | 0.9282 | 0.039 | 0.8166 | 0.8166 |
| random | 30 | 0.8961 | 0.8961 | 0.285 | 0.7550 | 0.7550 |
| rental | 5 | 0.9243 | 0.9243 | 0.058 | 0.7692 | 0.7692 |
| tax | 1 | 0.7333 | 0.7333 | | 0.0110 | 0.0110 |

In a profile of `bench quality --rows 300000 --seed-count 3 -P error-rate=0.05`, the inference had 513 samples before, and 492 and 512 in two builds after the first two changes. A pass under a directive was not timed.
