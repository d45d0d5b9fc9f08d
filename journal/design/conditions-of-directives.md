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
