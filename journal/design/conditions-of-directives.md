# The conditions that a directive's value must meet

**Problem.** In [seven nights](../measurements/seven-nights-of-customers.md) on 100,000 policies, `prefer latest` and `trust` made the result worse than no directive. They rewrote 1,779 correct cells,
and half of a sample was plainly wrong. The generator knows each error that it made, so all 1,779 were classified by the origin of the new value. The labels are model-labelled.

| The new value was | Cells | Cause |
|---|--:|---|
| A typo | 860 | The newest or a trusted row had it. A mistyped zip or phone then moved a whole household |
| Another entity's, or followed from such a key | 670 | A wrong phone joined two households, or a wrong zip, street or email was the newest |
| In upper case | 131 | The newest or a trusted row had it |
| The true value before a change | 113 | A new surname had reached only untrusted rows |
| NULL | 5 | The newest row lacked it, or a key was detached |

**Decision.** A directive ranks the versions of one entity's value, and an evident error is no version. `SelectedValues` has the conditions on a value, and `MisplacedRows` those on a key.
[semantics.md](../../docs/users/semantics.md#directives) lists them. A rejected cell casts the lowest possible vote in every group of its row. One group with the evidence therefore suffices, and no message changed.
A typo at 1:1 among a customer's rows, and at 1:5 in the household, would otherwise win one vote and lose the other.

## Options

| Option | Result |
|---|---|
| Only lower the confidence | The earlier fix. The cells are still destroyed, five for each error, and most of a stranger's addresses had 0.94 |
| Reject every value that is one keystroke from another | Not built. Prices, dates, house numbers and ratings change that way, so each has an exception that the column's own values give |
| Take a value that a load repeats after its revert as confirmed | Not built. A source that keeps its typo sends it every night |
| Let every contradicted dependent refute a new key | Not built. A feed that changes a department and leaves the manager to the pass looks like a wrong zip beside the old city. The other changes of the pass tell them apart, in a sum that joins an existing round |

## What failed

| Attempt | Result | Change |
|---|---|---|
| Compare the anomaly costs of a value and its typo | `617-555-0142` was less usual than its typo by chance. The sampled value of the two also counted as an example for the other | Count the unknown traits with neither as an example, and use them as a sign of a correction only in free text |
| Treat every other format as a copy | The sign `-` lost to `+`, and `$$$$` to `$$$` | Not in short codes or frequent categories, unless only the case differs |
| Count another entity's value as a lossy copy | A housemate with a mistyped id lost her email as a difference, and was merged | `EntitySeparation` still counts it |
| Reject a shared value beside any missing one | A newer marker beat an older city that other keys have too | Only beside an accepted NULL |
| Require three consistent changes of a key for each contradicted one | With feeds of 200 rows, 63 cells followed wrong zips | As many as contradicted ones, but each must have changed a dependent too |
| Let a row take the newest value of a group that it enters | It copied a typo that the same vote rejected, which then had two rows | It waits for that vote |
| Reject another entity's value in the first vote | In a table of employees, 10 desks that their former users gave up in the same feed were reverted | Its vote waits for two iterations, in which the former holder takes its new value |
| Require that the column's values do not resemble each other | Beside `active` and `inactive`, a trusted `actrve` won | Not for a typo of a frequent value. `III` for `II` is a label, and no typo |
| Take a row whose key a load has changed as moved, so that it does not vote | A household took a new phone in one feed, and the only row with a mistyped street was the only voter | Only in the columns that the directive does not name |

## Scores

The commands of docs/users/quality.md on seeds from 93001, before and after all of these fixes. No workload has a directive. The spread is the range of the precision between the seeds, before.
The differences from the [earlier table](invariants-as-conditions.md#scores), such as 0.93 instead of 0.945 on `rental`, come from the seeds.

| Table | Runs | Precision before | After | Spread | Recall before | After |
|---|--:|--:|--:|--:|--:|--:|
| billing-5 | 3 | 0.9597 | 0.9618 | 0.025 | 0.8298 | 0.8293 |
| billing-nightly | 3 | 0.9570 | 0.9607 | 0.030 | 0.8308 | 0.8303 |
| claims | 6 | 0.9945 | 0.9945 | 0.009 | 0.9716 | 0.9716 |
| hospital | 1 | 0.9579 | 0.9579 |  | 0.8939 | 0.8939 |
| flights | 1 | 0.8841 | 0.8861 |  | 0.8299 | 0.8305 |
| beers | 1 | 0.9125 | 0.9125 |  | 0.0550 | 0.0550 |
| tax | 1 | 0.7333 | 0.7333 |  | 0.0110 | 0.0110 |
| hierarchy | 10 | 0.9530 | 0.9531 | 0.062 | 0.9394 | 0.9395 |
| insurer-dirty | 1 | 0.9936 | 0.9937 |  | 0.9764 | 0.9764 |
| insurer-repeated | 3 | 0.9832 | 0.9832 | 0.005 | 0.9433 | 0.9433 |
| insurer | 3 | 0.9946 | 0.9946 | 0.001 | 0.9781 | 0.9782 |
| logistics | 10 | 0.9669 | 0.9669 | 0.036 | 0.8540 | 0.8540 |
| purchasing-5 | 3 | 0.9520 | 0.9520 | 0.017 | 0.8806 | 0.8806 |
| purchasing-nightly | 3 | 0.9426 | 0.9426 | 0.014 | 0.8745 | 0.8745 |
| random | 30 | 0.9011 | 0.9012 | 0.214 | 0.7424 | 0.7423 |
| rental-nightly | 5 | 0.9297 | 0.9297 | 0.055 | 0.8117 | 0.8117 |

`bench quality --rows 200000 -P error-rate=0.2`, with the old and the new engine running side by side on an overloaded machine, took 100, 93, 76 and 87 CPU seconds before, and 114, 87, 80 and 97 after.
That is 6% more on average, and less than the runs differ. Three earlier pairs, whose builds also differed in other modules, took 68, 69 and 78 against 93, 78 and 84. A small slowdown is therefore possible, and needs a quiet machine to measure.
A table with a directive also reads and looks up its selected single rows, which was not timed.
