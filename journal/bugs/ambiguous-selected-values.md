# Some errors have the same table as a real change (open)

**Found by** independent testers, and by planting the opposite of each [fixed case](directives-revert-real-changes.md).

The two cases of each line have the same rules, rows and history, except for names that only a dictionary knows. A pass is a function of those, so one of the two gets a wrong result.

| The pass is right for | and therefore wrong for | Why this side | Confidence |
|---|---|---|--:|
| A trusted married name beside the former email | A trusted row's wrong surname | The user has declared the trust | 0.67 |
| A corrected digit of a phone | A mistyped digit, unless housemates have the old phone | The user has declared the directive | 0.67 |
| A housemate's only row, which has missed a move before the first load | A stranger's older row with that phone, which takes the address | Missed moves are far more frequent, and one row is at stake | 0.67 |
| A new order with its customer's new address | A new customer with a wrong phone that `prefer latest` does not name, who moves that household | Orders are far more frequent, and the user has declared the directive | 0.67 |
| A new customer with a wrong phone | A new housemate with another surname who alone reports a move, and loses the phone | One NULL costs less than a household's addresses | 0.25 |
| The typo `example.co` or `actrve` | A new domain `example.co`, or a new status `picked` beside `packed` | Such a word is far more often a typo, and a second row or an edit confirms it | 0.5 |

The last two are regressions from 0.3.0, which took the other side. They stay because the old bugs were worse: a stranger's address or a visible typo replaced several right cells, at a confidence that no review reached.

**Tests.** `AmbiguousRepairTest` checks that each decision reaches the review, and has its right result as an expected failure. `SelectedValueTest` has the other side of each.
