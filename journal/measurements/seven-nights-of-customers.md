# Seven nights of a customer table

The tester of the repair fixes, who wrote none of them, ran this at `5fcbc11c`. It is one seed of a synthetic table, and the labels are model-labelled. The generator is not in the repository.

## Method

About 100,000 policies of 23,900 households are on three nodes. The rules are `customer_id -> first_name, last_name, dob, email, phone, street, zip`, `phone -> street, zip` and `zip -> city, state`.
The first load has an error in 1% of its rows: a typo, NULL, a marker, upper case or another row's value. A pass follows it, and each of seven nights.

A night's feed reloads 4,000 rows, adds 200 customers and has 300 real changes of an address, phone, email or surname. Half of the changes reach only half of the entity's rows, rounded up.
4% of the feed's rows have an error. Clients make 60 further changes, each in one row.

The table ran without directives, and with `prefer latest updated_at for email, phone, street, zip` and `trust feed = 'north' weight 3`.
Both ran again with feeds of a twentieth of the size and 30% errors, which makes the nightly passes incremental.

## Results

These are the sums of the eight passes with the large feeds. Precision is the share of rewrites that wrote the true value. The sample is drawn from the rewrites of correct cells.

| | Rewrites | Precision | Correct cells rewritten | Plainly wrong, of 50 sampled |
|---|---|---|---|---|
| No directives | 6,915 | 0.86 | 933 | 1 |
| `prefer latest` and `trust` | 8,526 | 0.79 | 1,779 | 25 |

Of the 25, 14 wrote [a stranger's address](../bugs/wrong-phone-moves-other-household.md), and 11 spread a typo or upper case. So on this table the directives made the result worse.

All 32 passes satisfied `verify`, and the 14 incremental ones equalled full dry runs.

The nights also showed that NULLs erase a first email [after an edit](../bugs/nulls-revert-first-email-edit.md) and [beside a reverted phone](../bugs/stale-cell-erases-new-email.md).

## Leads

Each was seen once, and has no test.

- An edit to `BrawickkeL` spreads as a restored capital. This is a regression.
- `x`, `none@none.com` or another customer's email now fills two NULLs.
- With two `ignore`d values in a protected column, all rows lose their key.
- A change from `Sam` to `Sma` spreads at 1:3.

## A second independent test

Another tester wrote a generator of its own, and ran one seed at `73025339`, before the fixes of its seven finds. The figures of 0.3.0 are in brackets.

| | Precision | Recall | Plainly wrong, of 50 sampled rewrites of correct cells (model-labelled) |
|---|---|---|--:|
| No directives | 0.911 (0.897) | 0.781 (0.753) | 4, and 1 borderline |
| `prefer latest` and `trust` | 0.929 (0.692) | 0.886 (0.729) | 2, and 1 borderline |

Most of the others were real changes that had reached only some rows, or plausible errors in the newest row. 21 of the 50 under directives took another entity's street or surname at a confidence of 1.

## After the conditions of directives

The author of [those fixes](../design/conditions-of-directives.md) repeated the large feeds at `015a4ced`, on three nodes and on a seed that no fix had seen. It is therefore no independent test. All 16 passes satisfied `verify`.

| | Rewrites | Precision | Correct cells rewritten |
|---|--:|--:|--:|
| No directives | 6,592 | 0.86 | 893 |
| `prefer latest` and `trust` | 6,499 | 0.96 | 232 |

| The correct cell got | No directives | Directives | Plainly wrong? (model-labelled) |
|---|--:|--:|---|
| The true value before a change that had reached only some rows | 869 | 124 | No |
| A house number, phone or date with one other digit | 18 | 81 | No: nothing in the rows shows which is right |
| Another customer's date of birth, or a city or state that follows from a wrong zip | 5 | 15 | No |
| NULL for an id that two customers shared | 1 | 2 | No |
| Another customer's surname or first name, against the name in the email | 0 | 7 | Yes |
| Another customer's email | 0 | 3 | Yes |

So about 4 of 100 such rewrites are still plainly wrong under the directives, and the goal of none is not met. Other seeds also had a [wrong phone in the first load](../bugs/first-load-trusts-wrong-cells.md).
