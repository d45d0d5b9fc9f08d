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
